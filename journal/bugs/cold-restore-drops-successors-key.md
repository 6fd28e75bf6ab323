# A cold restore lacks a successor's keys for every tenant

- **Found by** a model testing the steps of recovery.
- **It shows** when a cluster is replaced by `restore --all`, the successor makes such a key, and the first cluster's cold backup is then restored. The successor's events and tenants' keys come back, and that key gets 401.
- **Cause:** such keys come only from folders that have the tenants' own lineages, [on purpose](cold-restore-drops-archived-keys.md).
- **Open.** A drill that ran `backup set` there after production had stopped leaves the same folder. Its keys must not administer production, and a missing key is the smaller harm. Asking the operator would tell them apart, and was not tried.
- **Test:** `ColdRestoreAccessTest.aSuccessorsKeyForEveryTenantComesBack`, which is expected to fail.
