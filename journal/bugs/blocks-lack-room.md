# A hub stayed merged because its block had no room

- **Found by** the simulator (seed 71020630), and a model testing storms. Both were known issues of 0.6.0.
- **How it showed.** On a node that was over its memory, even the automatic block of a hub with 30 logins waited. And large batches or
  parallel senders grew a hub past the size whose block would fit, which then got 429.
- **Cause.** Blocks could not use the room for retractions. Links counted against the room for a block only once a survey had weighed them.
- **Fix.** Repair's blocks may take up to 8 MiB of the room for retractions. In a tenant whose cap allows giants, links count
  against the room for a block from their admission.
- **Cost.** Such a tenant's large batches are refused a little earlier.
- **Tests.** `OverdueRepairTest.alsoWhileANodeIsOverItsMemory` and the next, and `RoomForBlocksTest.soCanOneThatItGrewInLargeBatches` and the next. That one
  replaces a test which demanded the 429. `andInATenantThatHasSpreadSince` now shows that a refused block leaves a neighbour room.
- **Still open.** Neighbours or spreading can use up the room for a large hub's block, and only one block has room kept. The cure is to
  store a cut pair by its members' numbers, so that a block adds next to nothing. That changes the format and the rules, and was not tried.
