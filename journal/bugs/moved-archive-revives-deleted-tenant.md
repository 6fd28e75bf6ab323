# A recovery revives a tenant that the moved archive has deleted

- **Found by** a model testing the fixes to recovery.
- **How it showed.** It served after a recovery with consent, and revoked keys worked once keys were resumed.
- **Cause.** Only a census takes deletions and revocations, and it had ended.
- **Fix.** `backup set` [opens another census](backup-older-than-archive-buries-it.md). At level 1, or if the old URL
  was set first, the recovery of a tenant in doubt takes the revocations, and refuses one that was deleted.
- **Test.** `LateArchiveTest.aDeletionInTheMovedArchiveHolds`.
