# `--free-first` freed the records, and then refused

- **Found by** a model testing upgrades.
- **How it showed.** A backup of level 1 met an archive of level 2. After `upgrade finalize` the recovery needed `--yes`.
- **Cause.** Only the loading checked the level.
- **Fix.** The plan checks that of the tenant's registers before anything is freed.
- **Test.** `BackupBeforeFinalizeTest.noRecordsAreFreedBeforeTheArchiveCanBeLoaded`.
