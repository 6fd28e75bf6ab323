# A dead leader's last write took a profile ID that had gone to another person

- **Found by** a model testing restores.
- **It showed** after `accept-loss` or a restore: an acknowledged profile ID gave somebody else, and a mirror at that position got 200.
- **Cause:** a reopening ran the whole log and leapt afterwards. An uncommitted end of that log may have been overwritten in the lost history.
- **Fix:** a shard leaps before the first entry that no survivor knows to be committed and that most voters lack. The commit index on disk could be a thousand entries behind, which would have renumbered all of those, so the log has a Commit record.
- **Not done:** dropping that end, since it may hold acknowledged writes.
- **Cost:** about 10 bytes for each active group in a frame, and one more sync when the log goes idle. A write that was acknowledged just before a lone survivor died gets a new position and ID.
- **Two bugs of this fix:** [it dropped some of that end](bug-uncertain-tail-dropped.md). And a disk last written by 0.3.0 has no Commit record, and as a lone survivor it lost up to a thousand acknowledged entries a shard. A model testing the fix found that. Entries in the older format count as committed, so for them the first bug remains. `SavedDirectoryTest.oneDiskOfAnEarlierReleaseKeepsAllThatItHoldsWhenTheLossIsAccepted` shows it.
- **Test:** `AcceptedLossTest.aWriteThatOnlyADeadLeaderHadTakesNothingThatWentToAnother`.

## Still open for unmarked snapshots

No rule at the start can mend it. Take three rebooted disks, of which only A has Bob's entry, which makes profile 7.

| What had happened | Profile 7 must be |
|---|---|
| B had the entry too, it was acknowledged, and B's disk went back | Bob, since one disk may go back |
| A died, B and C gave 7 to Alice, and both disks went back | Nobody |

The disks hold the same bytes in both cases. Only a change to ordinary work would tell them apart, and neither was built:

- Acknowledge a write, and show it to readers, only once two disks have synced its commit too. Every write then waits for two rounds of syncs.
- Leap at every election that lacks a voter, so that Alice never gets 7. Every failover would then leave a gap in each tenant's positions.

`aWriteThatOnlyADeadLeaderHadTakesNothingAfterUnmarkedSnapshots` is expected to fail.
