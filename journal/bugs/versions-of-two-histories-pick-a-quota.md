# An older quota still came back by chance

- **Found by** rerunning a tester's script on real nodes, after a first fix that had passed its seeded test.
- **How it showed.** A restored cluster got a new quota, and its disks were moved before `backup set`. The old one returned.
- **Cause.** The census compared the backup's catalog version with that of a folder from another history. Versions leap at
  random.
- **Fix.** Versions are compared only with the folder that the backup was writing. A later folder counts if the backup was
  writing, or if the archive has more of the tenant.
- **Wrong guess.** That a restored tenant's position is always ahead of the archive. An idle one has not leapt yet.
- **Test.** `EarlierFolderTest.aFolderThatACensusHasTakenUndoesNoQuota`.
