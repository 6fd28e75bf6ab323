# Restored snapshots gave IDs and positions out again

- **Found by** a model reproducing the admitted limits.
- **It showed** when all volumes went back across a reboot, unmarked. A mirror was told nothing.
- **Cause:** that looks like a power loss, which did not leap.
- **Fix:** the group logs its doubt, and every tenant queues a leap behind its waiting commands. A mirror that is ahead gets 410, and one that missed nothing goes on.
- **Cost:** positions leap after a real power loss too, unless the disks are trusted or vouched for.
- **Test:** `AcceptedLossTest.snapshotsThatLookLikeAPowerLossRepeatNothing`.
