# Late nodes stalled a restored cluster that had once run under a fast clock (open)

- **Found by** a model writing seeded tests of restores.
- **It showed** when nodes that the backup lacks came back after the restore. The control group and the shards waited for `accept-loss`. Nothing was lost.
- **Cause:** runs are numbered by the clock. The late nodes knew the restored ones by runs whose numbers lay in the future, and so took them to be later ones.
  Each restored node then marked its disk as old, and two old disks stall a group.
- **Failed attempt:** a node that a peer knew by a run from the future only gave up its proof, as at a reboot. That ended most such stalls. But runs stay in the future until real time passes them,
  so a disk that then really went back with its note was believed. A model testing it on real nodes lost a second disk too, and 1,000 of 7,760 acknowledged events were gone with no command.
  It was undone, with its test of a whole cluster, since a wait is better than a loss.
- **Rejected:** excusing only a disk that has no such run itself. A snapshot from before the fast clock would still be believed.
- **Tests:** `DiskEvidenceTest.rebootedDisksThatAPeerKnewUnderAFastClockAreNotTakenForOld` is expected to fail. `disksThatGoBackWithTheirNotesAreTakenForOldEvenAfterAFastClock` fails with that attempt.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Late nodes are of another cluster, and a restore forgets its peers' runs. Two unmarked snapshots that a peer notices rightly wait. `DiskEvidenceTest.rebootedDisksThatAPeerKnewUnderAFastClockAreNotTakenForOldInARestore`.
