# A reboot hid a rollback that the peers could prove

- **Found by** a model that reopened the losses from unmarked snapshots.
- **It showed** in a seeded test: two disks went back across a reboot, and served without three acknowledged writes, though the third node had known both in later states. So did one such disk after `vouch`.
- **Cause:** a start without a note emptied the node's list of runs, and peers asked nothing of a run that claimed no proof. That is right for one disk, which the roll call mends, but it threw away the only sign of two.
- **Fix:** a reboot keeps the list, and a peer always has such a run account for the one that it knew. A disk that cannot is old: no word admits it, and two stop their shard. No format or message changes.
- **Cost:** up to a heartbeat more after a reboot. Two snapshots that used to heal from a current third disk now wait for `accept-loss`, or for a restore if the control group is on them, as two copies always did.
- **Left:** peers hear of progress every 5 seconds under writes, so a younger snapshot passes, as does one that [no running node has outlived](../disks-that-look-alike.md).
- **Tests:** `UnseenRollbackTest.norTwoSnapshotsOfWhichTheThirdNodeHasSeenLaterStates`, `norOneSuchSnapshotThatIsVouchedFor`, and `ForkTest.snapshotsThatANewerNodeKnowsToBeOldWaitForARestore`.
- **Replaced test:** `DiskEvidenceTest.norAreTheyWithoutARestore` demanded that two such disks serve after a fast clock. No release passed it, and [an attempt that did lost writes](fast-clock-stalls-restore.md). `withoutARestoreTheyWaitWhateverTheClockSaid` demands the wait.
