# After unmarked snapshots, a position went to two writes

- **Found by** a model testing restores, as what was left of [an earlier bug](lost-tail-reuses-ids.md).
- **It showed** when a leader died with Bob's write, the others gave its position to Alice, and all disks then went back. Bob got that position, and a reader who had seen Alice there got no 410.
- **Cause:** with one round of syncs, an entry that only one disk has may be acknowledged (a second disk went back) or replaced (two did). The first needs its position kept, and the second forbids that.
- **Fix:** at level 2 a shard takes a second round. Once an entry is committed, its leader logs a *confirmation* with its commit index. No replica applies the entry before that is committed too. An entry that is followed by a doubt before any confirmation is void.
  - A confirmed entry was committed, so no history has another in its place.
  - An entry that anybody applied has a committed confirmation, which survives whatever a committed entry does.
  - The log alone decides, so all replicas agree, and Raft drops nothing.
  - A reopening still applies the whole log, since disks that were lost or went back may have had the confirmation.
- **Wrong guess:** that any new term could void the unconfirmed entries. A confirmation may then be on one disk only, while the others void the entry and give its position away. So a new leader confirms what it inherits. A doubt may void it, since positions leap there.
- **A bug of this fix,** found by a model testing it: disks were copied after a power loss, and their restore applied a write that the restart had voided. It is open. Voiding unconfirmed entries in every reopening failed `UncertainTailTest`, which demands a lone log's last writes. Doing so only with most of the logs [lost an acknowledged write](old-disk-voids-acknowledged-write.md), and was undone.
- **Rejected, by argument:** a gap in the positions at each election. It costs no time, but each event would no longer take the next position.
- **Cost:** every write waits for two rounds. In one run of `bench --people 20000 --tenants 200 --rate 10000` on a very busy machine, the median wait rose from 23 to 35 ms, and messages and syncs by half. CPU for an event and lookups showed no change. Reads wait only for confirmed entries.
- **Left:** level 1 keeps the bug. A reopening can bring back a voided write, as it always could an overwritten one.
- **Tests:** `OverwrittenWriteTest.norAPosition`, `UncertainTailTest.aWriteThatAPowerLossVoidedStaysVoidWhenItsDisksAreRestored` (expected to fail), and `SeededFaultsTest` with confirmations. Bob's unacknowledged write is now void after snapshots, so that class demands it only after a restore or an accepted loss, and demands a 410 where it compared digests.
