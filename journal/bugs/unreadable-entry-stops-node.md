# A committed entry that cannot be read stops its nodes

- **Found by** the developers, who listed it among the limits.
- **It showed** in a simulated cluster, with an entry of an unknown kind. No request is known to make one, and [damage after the proposal](wrong-entry-is-believed.md) no longer can.
- **Cause:** only a failure inside a tenant's command is contained. Any other on the loop stops the node, as does an `Error` or a failure to read a checkpoint.
- **Fix:** an entry of a shard that cannot be parsed sets all that shard's tenants aside, and `tenant recover` brings each back. Every replica has the same bytes and the same level, so all do the same. An unknown format version still stops the node, as do the other failures above.
- **Cost:** those tenants need a recovery even once a release can read the entry.
- **Rejected:**
  - Skipping the entry. It names no tenant to set aside, and a replica cannot know that the others fail too. One of a later release would run it, and they would answer differently.
  - Stopping only its shard. That shard could write no checkpoint, so it would pin the node's shared log until the disk filled, and stop the others later and less plainly.
- **The control group** cannot skip such an entry, since it may be a revocation. So its leader reads each entry before it proposes it, and the proposal fails if that throws
  (`WrongEntryTest.norDoesOneOfTheControlGroup`). It costs one more parse. The entry of a leader that runs 0.5.0 is not checked.
- **Tests:** `WrongEntryTest.anEntryThatNamesNoTenantStopsNoNode` and `itsShardsTenantsCanBeRecoveredAndTheOthersServe`.

## The planner

- **Found by** a model that logged changes which a faulty leader might make.
- **It showed** as a stopped control leader, once a tenant was wanted on a shard that does not exist.
- **Cause:** the planner's exception was thrown again on the loop, though it works only on copies.
- **Fix:** the leader reports it, lists `planner_failed` and plans again after 5 seconds.
- **Cost:** nothing is rebuilt or moved meanwhile. After a failed commit, the next round may wait half a second.
- **Test:** `LeadersBugsTest`. Its case of an entry that can be read but not applied is expected to fail, since the catalog may be half changed.
