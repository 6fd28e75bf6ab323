# A claim in a cold storage class stopped the archive

- **Found by** a model trying other systems' public reports.
- **It showed** under a lifecycle rule that deletes nothing.
- **Cause:** every write read the claim, though only its presence matters.
- **Fix:** a cold object counts as present. One whose content is needed counts as damaged, so a running cluster replaces it.
- **Cost:** none.
- **Test:** `ArchiveLimitsTest.archivingGoesOnWhenTheFoldersFirstObjectsAreCold`, `S3StoreTest`.
