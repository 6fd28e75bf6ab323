# Late nodes stalled a restored cluster that had once run under a fast clock

- **Found by** a model writing seeded tests of restores.
- **It showed** when nodes that the backup lacks came back after the restore. The control group and the shards waited for `accept-loss`. Nothing was lost.
- **Cause:** runs are numbered by the clock. The late nodes knew the restored ones by runs whose numbers lay in the future, and so took them to be later ones.
  Each restored node then marked its disk as old, and two old disks stall a group.
- **Fix:** such a number proves nothing, so the node only gives up its proof, as at a reboot. The peer's clock must agree that the run lies in the future,
  unless the process began on a restored copy. The clock of a machine that is resumed from a snapshot is behind too, and that disk must still count as old.
- **Cost:** a flag in `Recall`. A disk that really went back from a run under a fast clock is treated as rebooted, so `vouch` would believe it.
- **Still open:** the groups can still wait under `--trust-disk`, which would skip the check of a rebooted disk. So they do if the late node's clock is still fast and the restored nodes have been restarted.
- **Tests:** `GrownClusterLossTest.lateNodesThatKnewTheOthersUnderAFastClockDoNotStallTheirRestore`, `DiskEvidenceTest.rebootedDisksThatAPeerKnewUnderAFastClockAreNotTakenForOld` and those after it. `norWhenTheDisksAreTrusted` and `norWhenThatPeersClockIsStillFast` are expected to fail.
