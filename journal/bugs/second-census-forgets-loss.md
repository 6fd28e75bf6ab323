# A second census made a recovery bring back erased people

- **Found by** drill 25 at 5944c906.
- **How it showed.** A cluster was restored from its archive, erased some people, and then went back to an older cold backup. `tenant recover` asked for no `--yes` for one tenant, and its erased people were back.
- **Cause.** The census of a whole cluster reads the removals in every folder of the archive, and records how far the tenant had got. A census of one shard followed. It reads only the cluster's own folder, and its verdict replaced the first. The recovery then took its prefix for the whole log, and applied no later removals.
- **Fix.** While a tenant is set aside, a later verdict never lowers its furthest position.
- **Test.** `LossRecordsTest`, and that drill.
