# A copy from an archive that spans an upgrade differed (not reproduced)

- **Reported by** a model, without a script or a record of the difference.
- **Tried on real nodes:** 13 rolling upgrades from 0.5.0 under load, each with three whole and three spread tenants, restored into one partition and into three. The traffic had holds, blocks, erasures, suppressions, redeliveries and fast clocks. Five runs added expiry and restored into another cluster. Only four took no snapshot at or after `upgrade finalize`, and so surely replayed the log across it. No copy differed in its profiles, IDs, versions, held pairs or blocks. Two restores of the first run ran out of memory.
- **Tried in simulation:** 40 seeds of `RestoreAcrossUpgradeTest`, which keeps four. Each replays across that step.
- **A possible cause:** a copy is a tenant of its own, and sweeps by a later horizon than its source's last. These runs turned expiry off before they compared.
- **Added:** `RollingUpgradeTest` checks two tenants from 0.5.0 until after the finalization, and compares their restored copies. The model knows only the fifth edition, so they have only a cap, and no limits or weak types.
