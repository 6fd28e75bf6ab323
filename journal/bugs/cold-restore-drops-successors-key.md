# A cold restore lacks a successor's keys for every tenant

- **Found by** a model testing the steps of recovery.
- **It shows** when a cluster is replaced by `restore --all`, the successor makes such a key, and the first cluster's cold backup is then restored. The successor's events and tenants' keys come back, and that key gets 401.
- **Cause:** such keys come only from folders that have the tenants' own lineages, [on purpose](cold-restore-drops-archived-keys.md).
- **Two histories.** Production stops. A second cluster runs `restore --all` and `backup set`, and makes a key for every tenant. Production's cold backup is then restored. In one history the second cluster was the
  successor, and the key must work. In the other it was a drill, and the key, which testers hold, must not administer production. The commands, and so all disks and objects, are the same.
- **Open,** since only the operator knows which it was. A missing key is the smaller harm. An option that asks him would cost as much as making a new key.
- **Test:** `ColdRestoreAccessTest.aSuccessorsKeyForEveryTenantComesBack`, which is expected to fail.
