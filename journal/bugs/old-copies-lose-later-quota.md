# Copies from before `upgrade finalize` lost a later quota

- **Found by** a model testing upgrades.
- **Cause.** Level 1 does not store the catalog's version before a restore, so the census could not tell a newer register.
- **Fix.** Each node of the plan remembers that version.
- **Left.** A control leader that has restarted between the reopening and the census has forgotten it.
- **Test.** `BackupBeforeFinalizeTest.itGetsTheLaterQuota`.
