# A trailing slash made an archive seem left

- **Found by** a model testing restores on S3.
- **It showed** after `restore URL/` and `backup set URL/`, as a refusal of the next restore. No release had it.
- **Cause:** only `backup set` normalised the URL.
- **Fix:** a restore does too.
- **Cost:** none.
- **Test:** `BackupCallsTest.aRestoreSpellsAUrlAsTheSettingDoes`.
