# A restore loses the writes of a successor that is down (narrowed)

- **Found by** a model reading its own fix for two homes.
- **It shows** when a backup from before a home's move is restored while every node that knows of the move is down. The restored home takes writes. When the successor returns it gives way, and what it had acknowledged is gone.
- **Cause:** no running node can know of the move, or even of the absent nodes. Once both homes have acknowledged writes, only one log can stay, and the higher position wins.
- **No fix is possible** for nodes that the backup lacks, that keeps the other promises. The restored nodes are in just the state of a cluster that never grew, which must serve, so they cannot wait. Their first write ends the log at the backup and tells readers that later positions are lost. The successor's entries can then come back only as new events, with other positions and profile IDs, and after writes that were acknowledged later. An `unlink` among them would cut a pair that has been linked since, whatever the times. Letting the successor win would lose the writes made since the restore.
- A later review found the argument sound, but silent on a restored home that has taken no write: [that](late-node-destroys-restored-tenant.md) was a bug of its own.
- **Fix** for nodes that the backup lists: a restored control group waits until each has shown its directory, as after a power loss, and the shards wait for the control group. The wait is listed as `stalled_shard`, and `accept-loss --gone` ends it.
- **Cost:** one dead machine, even one without replicas, holds up the whole restore until that command. That is why the wait was first rejected.
- What is lost was written after the backup, which is what a restore gives up.
- **Tests:** `GrownClusterLossTest.aRestoreWaitsForTheNodesThatItListsAndSoKeepsWhatHasMovedToThem` and the next. `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites` was expected to fail, and passes since 0.5.0. Those of `ControlLossTest` that restore with listed nodes down now name them as gone.
- **A test that the wait changed:** `LateSuccessorTest.oneWhoseShardIsListedIsWaitedForAndSaysSo` restores with two listed nodes down, so its control group no longer reopened. It now demands that wait first, names the two as gone, and then makes its old assertions.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Nothing reopens unasked. A restore waits for every listed node, and one that it does not list keeps its writes in the old cluster. `RestoreTest.nodesThatWereLeftOutAreRefusedAndKeepTheirData`.
