# A name that never became a tenant failed every `restore --all`

- **Found by** a model testing restores on S3.
- **It showed** after a node was killed while it made tenants. `verify` had passed.
- **Cause:** only the running leader knew that the name had no home.
- **Fix:** from level 2 the register says so. A restore of all passes over such a name, if a sound log has nothing of it.
- **Cost:** one more write of the register.
- **Test:** `BackupScheduleTest.aTenantWhoseCreationWasCutShortIsNoProblem`.
