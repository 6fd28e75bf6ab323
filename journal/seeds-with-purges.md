# Two of 8,000 seeds fail in purges

`./idgraph simulate seeds 8000 --from 5000000` at `6af13738` passed 7,998.

| Seed | Failure | What is known |
|---|---|---|
| 5004002 | A log object in the archive still has an erased value after `archive_purged_to` has passed the erasure | Clocks differed by 19 hours during the run. Pruning stops at the first object that is dated too late, but reported all older ones as gone. Fixed: it now reports the earliest date that stays |
| 5003400 | `purged_to` stays 0 for four minutes after the faults have ended | One node keeps a replica of another shard that waits for a roll call all that time. That shard was founded just after one of its nodes was lost for good. Fixed, as follows |

## A shard that never opens

A trace of the node's rewrite showed that all old segments were gone and all checkpoints renewed. So the first guesses were wrong: the waiting replica neither pinned the shared log nor kept the node loading.
The node had set a damaged segment aside, and such a file stays until every replica on the node has caught up. A rewrite rightly waits for it, since it may hold erased values. The replica of the unopened shard
could never catch up, and no problem named it.

| Option | Verdict |
|---|---|
| Delete damaged files at a rewrite | They may hold the last copy of a stalled shard's entries |
| Leave out the shards that the node's directory lists as unopened | Its copy may be old, and the shard may have had tenants since. The replica would also warn for ever |
| Reopen the shard by an accepted loss | That needs a census, for a shard that has already been replaced |
| Give the shard up in the directory | Chosen. The control group's log decides between opening and giving up, and neither is ever undone, so even an old copy is safe to act on |

The planner gives a shard up at the moment when it used only to replace it. The directory remembers the ID, since it would otherwise list the shard again when a late leader reports it. The founders then drop their replicas.
The test is `PurgeTest.aShardThatNeverOpensDoesNotHoldItBack`. `PlannerTest.aShardThatHasNotOpenedIsReplacedOnceAFounderIsGone` still demands the three new shards, and now also that the old ones are given up.

## A later sweep

`./idgraph simulate seeds 1500 --from 6100000` at `ee558476` passed 1,499. In seed 6100818 a replica was closed while its part of a wave waited for the directory, which caused an internal error and no other harm.
It now sends the caller to the next leader. The test is `PurgeTest.aReplicaMayCloseWhileItsPartWaitsForTheDirectory`.

200 drills from 6200000 passed at the same commit. With shards being given up, seed 6300287 missed a group that had its first election 80 ms after that decision, and never had a tenant. The simulator's rule that no group
with a leader may vanish now has one exception: a shard that the directory has given up, and on which it places no tenant.
