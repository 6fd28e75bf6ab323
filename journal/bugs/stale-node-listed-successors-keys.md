# A call for a deleted tenant listed its successor's keys

- **Found by** a model testing the fixes to tenants' names.
- **It showed** through a node that had been paused, with the old `tenant_id`. A revocation took the same path.
- **Cause:** the node checked the call against its old directory, refreshed that, and then went by the name.
- **Fix:** it answers 503 if the refresh gives the name to another tenant. The next attempt gets 410 or 401.
- **Cost:** none that matters.
- **Test:** `RemadeTenantTest.norDoesItListOrRevokeTheSuccessorsKeys`.
