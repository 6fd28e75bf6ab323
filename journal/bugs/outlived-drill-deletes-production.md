# An unnoticed drill's deletion ended production's tenant

- **Found by** a model testing the fixes to restores.
- **It showed** as a `restore --all` that never mentioned the tenant.
- **Cause:** [forks](drill-taken-for-heir.md) were looked up only for living tenants.
- **Fix:** deleted ones count too. `--cluster` with production's folder and `--yes` sets that deletion aside.
- **Cost:** none.
- **Test:** `ArchiveLimitsTest.norDoesItsDeletionEndProductionsTenantUnasked`.
