# A restore missed what its source revoked meanwhile

- **Found by** a model testing restores on S3.
- **It showed** in a move between clusters. Two keys were revoked while the snapshot loaded, and worked in the new cluster.
- **Cause:** the registers were read once, at the start.
- **Fix:** they are read again before each tenant opens, and before the keys for every tenant are added. Tenants share those readings. A tenant that was deleted meanwhile fails.
- **Cost:** one reading for each group of tenants that finish together.
- **Test:** `OvertakenBackupWorkTest.whatTheSourceRevokesAndDeletesDuringARestoreStaysAway`.
