# A lost tenant that was made again began at position 1

- **Found by** a model testing disks.
- **It showed** on a shard that was made after the restore. Also `remade-tenant-repeats-positions`.
- **Cause:** a new home knew only of its own shard's losses.
- **Fix:** once the directory has had a loss, the first policy carries a leap to the present time.
- **Cost:** all tenants made after such a loss have long positions.
- **Test:** `AcceptedLossTest.aLostTenantThatIsMadeAgainOnANewShardLeapsToo`.
