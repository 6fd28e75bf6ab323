# Purges starved under steady erasures and moves

Each of these is fixed, and has a case in `PurgeLoadTest` that failed before.

| What happened | Cause | Fix |
|---|---|---|
| With `purge_after_hours` at 0 and two erasures a second, `purged_to` was still 0 after a minute | The home commits its purges whole, by version. The end of a wave and the date of the newest erasure were noted in the same tick, and the end lost without a word | The end is noted again until it is taken |
| While replicas kept moving, a purge had not ended after two minutes | A new replica counts as not rewritten, and its node first rested. By then the shard had moved again | A new replica that a wave asks for cuts the rest short |
| With the default policy, nodes rewrote their files twice an hour | Each node sends its own wave, and a rewrite began with the first. A spread tenant is also ready a little later than a whole one | A wave waits up to 3 seconds for tenants that are due, and a rewrite 5 seconds for other waves |

A node that had lost a home also sent waves without any tenant, which it no longer does.

Better still would be a count in the checkpoint, of the rewrites that it has been through. A new replica would then cost no rewrite. The node would also have to know that its log has nothing older of that shard.
