# A busy tenant pushes out its neighbours' log and changes

- **Found by** the developers, who listed it among the limits.
- **It showed** as 410 for the changes of a tenant that had one event. Its log goes the same way, so it cannot be recovered.
- **Cause:** a shard's tenants share one history, which drops its oldest blocks.
- **Open, with no fix tried:** [history files](history-files.md) has a design.
- **Test:** `RecoveryGapsTest.aBusyNeighbourLeavesAQuietTenantItsChanges`, expected to fail.
