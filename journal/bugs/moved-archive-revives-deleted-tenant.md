# A recovery revives a tenant that the moved archive has deleted

- **Found by** a model testing the fixes to recovery.
- **How it showed.** It served after a recovery with consent, and revoked keys worked once keys were resumed.
- **Cause.** Only a census takes deletions and revocations, and it had ended.
- **Fix.** None has been tried. The test is expected to fail.
- **Test.** `OpenColdRestoreIssuesTest.aDeletionInTheMovedArchiveHolds`.
