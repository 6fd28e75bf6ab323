# Acknowledged writes went into a tenant that had been deleted and made again

- **Found by** a model testing the core under faults.
- **It showed** with two of five nodes cut off or paused, which had a majority of the tenant's home. The others deleted the tenant and made it again. The two then acknowledged 20 links, which were all
  lost, and served the deleted person. `tenant delete` exited with 0.
- **Cause:** a node takes a name's tenant from its own copy of the directory, and the control group gave the name out again while the old home still served.
- **Fix:** the control leader gives a deleted tenant's name to a new or restored one only once every shard has logged the old one's stop (`FreedNames`, `TenantFence`). That uses a recovery's own order, so it
  needs no new format. A recovery has always stopped the old home first. `tenant delete` names the nodes that have not confirmed, and exits with 1.
- **The same mistake elsewhere:** a `PUT` through a cut-off node changed the deleted tenant and answered 200, so its sender believed in a successor. A `PUT` that may create now asks the control group.
- **Not built:** stopping only the shards that the directory names. It knows of a moving home only roughly, and a shard that drops a tenant forgets where the home went. Stopping the home before the deletion
  would make a stalled tenant impossible to delete, and leave a tenant stopped when a deletion fails.
- **Cost:** a name cannot be used again while any shard is out of reach. Each use leaves an empty replica on every shard. A `PUT` with the cluster's admin key takes one more round trip, and gets 503 while the
  control group is silent, though its policy is saved. A control leader of release 0.5.0 does not wait.
- **Test:** `RemadeTenantTest`, at both levels.

## A healthy successor was called set aside

- **It showed** at a node that woke after the remaking. Its first pipelined writes got 503 `set_aside`, and later ones on the connection were saved.
- **Cause:** to a shard, a dropped tenant is one that is set aside, and `WriteOrder` stopped only after `unavailable`.
- **Fix:** the gateway asks the directory before it passes that answer on, and says `unavailable` if the tenant has ended. A true `set_aside` stops pipelined writes too.
- **Tests:** `RemadeTenantTest.aNodeThatMissedTheDeletionDoesNotCallTheTenantSetAside`, `WriteOrderTest.norWhatIsBehindOneWhoseTenantWasSetAside`.
