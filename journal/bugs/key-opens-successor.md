# A deleted tenant's admin got keys of the next tenant with its name

- **Found by** a model testing upgrades and daily operations.
- **It showed** in 27 of 40 deletions while the admin was making keys, with no fault. A node that was paused with such calls under way also finished them for the successor.
- **Cause:** a key names its tenant only by name. The leader checked that before it proposed the key, so one that was logged just behind the deletion was never revoked.
- **Fix:** from level 2 the entry has the tenant's number, which the catalog checks as it applies it. The leader refuses a request whose sender's directory lacked a deletion of that name. Before a name is
  given out again, the leader revokes whatever keys still have it. That covers level 1, and keys left by release 0.5.0 under names that are free.
- **Not mended:** a key that had reached a successor before the upgrade looks like that tenant's own.
- **The same mistake elsewhere:** a write can wait for seconds between the check of its key and the search for its tenant, so the key is checked again after that search. A deletion looked its name up after
  catching up, and so could delete the successor.
- **Cost:** one more lookup of the key for each call with a tenant's key, except on the lookup thread.
- **Tests:** `RemadeTenantTest`, `MeantTenantTest`.

## Stating the tenant

The cluster's admin key opens every tenant, so an open question in the console acted on a successor. Any call can now pass `tenant_id`, which is the tenant's lineage. Nodes give it out only from level 2,
since release 0.5.0 refuses unknown parameters.
