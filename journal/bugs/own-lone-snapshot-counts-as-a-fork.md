# A cluster's own lone snapshot set its tenant aside

- **Found by** a model testing the second census.
- **Cause.** The second census took all that an archive had past the restore for lost history. It was never released.
- **Fix.** Only positions below the restore's era, or past the tenant's own, count as that.
- **Test.** `LateArchiveTest.itsOwnLoneSnapshotIsNoOtherHistory`.
