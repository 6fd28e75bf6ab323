# `backup set` deleted a tenant that was serving

- **Found by** a model testing the second census.
- **Cause.** The second census applied the archive's deletions like the first, though the tenant had taken writes since.
  It was never released.
- **Fix.** It sets such a tenant aside. The operator can read its log, and must delete it himself.
- **Test.** `LateArchiveTest.aDeletedTenantThatHasServedSinceIsOnlySetAside`.
