# `verify` took a deletion for damage

- **Found by** a model testing restores on S3.
- **It showed** as exit 1 and a lasting `archive_damaged`, when a tenant was deleted during the check.
- **Cause:** its snapshots went between the reading of the register and their listing.
- **Fix:** findings about deleted tenants are dropped.
- **Cost:** none.
- **Test:** `OvertakenBackupWorkTest.aCheckDoesNotTakeADeletionForDamage`.
