# A home waited for a possible rival in silence

- **Found by** a model reading the fixes of restores, and shown with a seeded test.
- **It showed** as 503 for a tenant's writes after a power loss, while a shard that it was to move to was down. `status` listed that shard, but not the tenant, which had nothing there.
- **Cause:** a home that may have gone back [asks for rivals](two-homes.md) before its first write.
- **Fix:** `status` lists the tenant and the shard, as `tenant_waiting`.
- **The wait stays,** since the home cannot tell whether it has handed over, and its first write would outrank all that a successor has acknowledged. It ends when that shard answers.
- **Test:** `GrownClusterLossTest.aHomeThatWaitsForAPossibleRivalSaysSo`.
