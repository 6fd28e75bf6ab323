# A cluster's own lone snapshot set its tenant aside

- **Found by** a model testing the second census.
- **Cause.** The second census took all that an archive had past the restore for lost history. It was never released.
- **Fix.** Only positions below the restore's era, or past the tenant's own, count as that.
- **That was not enough.** Another tester took the snapshot between two restores. The second census now also passes over lone
  snapshots, which are all that a cluster can write before its first `backup set`.
- **Test.** `LateArchiveTest.itsOwnLoneSnapshotIsNoOtherHistory`.
