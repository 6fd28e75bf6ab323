# A snapshot started again at each move

- **Found by** a review of backups.
- **It showed** as `the snapshot was interrupted`.
- **Cause:** a replica freed its records under the scan.
- **Fix:** an upload holds them until it ends, or its tenant is deleted.
- **Cost:** the memory of a slice that has moved is freed that much later.
- **Test:** `SnapshotRestoreTest.aSnapshotOutlastsAMoveOfItsReplica`.
