# A dead leader's last write took a profile ID that had gone to another person

- **Found by** a model testing restores.
- **It showed** after `accept-loss` or a restore: an acknowledged profile ID gave somebody else, and a mirror at that position got 200.
- **Cause:** a reopening ran the whole log and leapt afterwards. An uncommitted end of that log may have been overwritten in the lost history.
- **Fix:** a shard leaps before the first entry that no survivor knows to be committed and that most voters lack. The commit index on disk could be a thousand entries behind, which would have renumbered all of those, so the log has a Commit record.
- **Not done:** dropping that end, since it may hold acknowledged writes.
- **Cost:** about 10 bytes for each active group in a frame, and one more sync when the log goes idle. A write that was acknowledged just before a lone survivor died gets a new position and ID. For a spread tenant it is dropped, which can set the tenant aside. So is a second `PUT` in that end, by reading.
- **A bug of this fix:** a disk last written by 0.3.0 has no Commit record, and as a lone survivor it lost up to a thousand acknowledged entries a shard. A model testing the fix found that. Entries in the older format count as committed, so for them the first bug remains. `SavedDirectoryTest.oneDiskOfAnEarlierReleaseKeepsAllThatItHoldsWhenTheLossIsAccepted` shows it.
- **Test:** `AcceptedLossTest.aWriteThatOnlyADeadLeaderHadTakesNothingThatWentToAnother`.
- **Still open** for unmarked snapshots. They look like a power loss after which one disk went back, and there the same entry was acknowledged and must keep its ID. `aWriteThatOnlyADeadLeaderHadTakesNothingAfterUnmarkedSnapshots` is expected to fail.
