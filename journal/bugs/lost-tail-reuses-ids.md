# A dead leader's last write took a profile ID that had gone to another person

- **Found by** a model testing restores.
- **It showed** after `accept-loss` or a restore: an acknowledged profile ID gave somebody else, and a mirror at that position got 200.
- **Cause:** a reopening ran the whole log and leapt afterwards. An uncommitted end of that log may have been overwritten in the lost history.
- **Fix:** a shard leaps before the first entry that no survivor knows to be committed and that most voters lack. The commit index on disk could be a thousand entries behind, which would have renumbered all of those, so the log has a Commit record.
- **Not done:** dropping that end, since it may hold acknowledged writes.
- **Cost:** about 10 bytes for each active group in a frame, and one more sync when the log goes idle. A write that was acknowledged just before a lone survivor died gets a new position and ID.
- **Two bugs of this fix:** [it dropped some of that end](uncertain-tail-dropped.md). And a disk last written by 0.3.0 has no Commit record, and as a lone survivor it lost up to a thousand acknowledged entries a shard. A model testing the fix found that. Entries in the older format count as committed, so for them the first bug remains. `SavedDirectoryTest.oneDiskOfAnEarlierReleaseKeepsAllThatItHoldsWhenTheLossIsAccepted` shows it.
- **Test:** `OverwrittenWriteTest.aWriteThatOnlyADeadLeaderHadTakesNothingThatWentToAnother`.

## Unmarked snapshots

No rule at the start can mend it. Take three rebooted disks, of which only A has Bob's entry, which makes profile 7.

| What had happened | Profile 7 must be |
|---|---|
| B had the entry too, it was acknowledged, and B's disk went back | Bob, since one disk may go back |
| A died, B and C gave 7 to Alice, and both disks went back | Nobody |

The disks hold the same bytes in both cases. Only a change to ordinary work would tell them apart.

**Tried and undone: a leap at every election** but a handover, so that Alice never gets 7. It made the test pass, as did 200 simulator
seeds and 100 drills, but it failed 3 of the other 222 tests of `cluster`:

- It brought a worse bug. Elections come closer together than the second that a leap counts in, and each then puts the counters up to 18 hours ahead
  of the clock. A marked restore goes by the clock, so in `oneBackupRestoredTwiceServesWithoutAWordAndRepeatsNothing` positions went back by 27 billion.
- An event no longer took the next position after a failover, even in the middle of one request, as `RetriedRequestTest` and `FailingEntryTest` demand.

A small fixed step for each term should avoid the first. It needs a third kind of leap that a replay of the log can recognise, and still breaks the second.

**Fixed for IDs: a gap at every election.** Positions stay consecutive, and only the ID counter skips 2^21, so Alice never gets 7. A leader
proposes nothing until its first entry is committed, so an overwritten write always lies before a gap that the other history has. The gaps
of an idle tenant add up, since Bob's write has taken those that were due before it. The batch after a gap carries the counter in the tenant's log,
for `recover`. Terms that earlier releases began leave no gap, so their logs replay as they did.

- **Cost:** IDs take 4 or 5 bytes from a tenant's first election on, where a small tenant's took 1 to 3. An election queues one command for each tenant of the shard.
  The counter has room for 16 million elections of a shard. Each puts it a minute ahead of the clock that leaps go by, and while it is ahead, only their series keep two restores apart.
- **Limit:** uncommitted entries that make over 2 million profiles pass the gap. That takes splits of nine profiles of the largest size allowed.
- **Tests:** `OverwrittenWriteTest.norDoesItTakeAnIdAfterUnmarkedSnapshots`, `FailingEntryTest.recoveriesKeepTheIdsThatSeveralLeadersGave`.

**Not built:**

- Acknowledge a write, and show it to readers, only once two disks have synced its commit too. Every write then waits for two rounds of syncs.
  A start in doubt must also drop what no disk knows to be committed, even from a replica that is proven. Only a reopening can do that, and every power loss would then fetch its shards again.
- Take an ID's series from the identifier that founds the profile. An ID has no bits to spare, so one in 32,768 would still collide, and so would
  as many after [two restores that follow a backfill](k21-restore-after-backfill.md), where none does now.

**Still open for positions.** Bob keeps the position that Alice had, and a mirror that stopped exactly there goes on without a 410. One that had read
past the dead leader's last entry is told. `OverwrittenWriteTest.norAPosition` is expected to fail.

Call that position *p*. A mirror sends nothing but *p*, so a fix must change one of four things. This is reasoning, and only the first was ever built:

| Change | Why it fails |
|---|---|
| Alice does not get *p* | Her leader cannot know whether the dead one had an entry, so every election must leave a gap. The rules, in 0.3.0 too, promise each event the next position |
| Bob does not keep *p* | The disks are those of the table's first row, where Bob was acknowledged at *p* and only one disk went back. That must lose and change nothing |
| Bob keeps *p*, but a mirror at *p* gets 410 | A mirror that starts afresh and reads Bob's change then sends the same request as the one that read Alice's. It could never get past *p*. To tell them apart takes a cursor that is more than a position, which existing mirrors do not send |
| The table's first row cannot happen | This is the second round of syncs, under *Not built*. It is the only fix that keeps every promise |

So no fix is possible while one round of syncs acknowledges a write. The second was not tried: besides a longer wait for every write, it has replicas
drop synced entries after an ordinary power loss, where a mistake would lose acknowledged writes to mend a case that `mark-restored` avoids.

**Settled in 0.5.0** by the third row: feeds and exports give a cursor with [a digest of the log](../exact-prefix.md), and Alice's gets 410. A bare position can still repeat, as shown above.
`OverwrittenWriteTest.norDoesItPassForTheOtherWriteWithAReaderWhoHasItsDigest` replaces `norAPosition`.

**Fixed in 0.5.1** by [the second round](position-given-twice.md), which drops nothing from the log.
