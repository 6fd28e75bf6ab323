# A cold backup that is older than the archive buries it

- **Found by** a model testing the fixes to recovery.
- **How it showed.** An erased person was served and archived links were missing, also in later restores.
- **Cause.** Setting an archive does not compare tenants with their folders there.
- **Fix.** None has been tried. The test is expected to fail.
- **Test.** `OpenColdRestoreIssuesTest.aBackupThatNamesNoArchiveDoesNotBuryIt`.
