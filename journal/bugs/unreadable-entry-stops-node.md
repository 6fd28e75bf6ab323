# A committed entry that cannot be read stops its nodes

- **Found by** the developers, who listed it among the limits.
- **It showed** in a simulated cluster, with an entry of an unknown kind. No request is known to make one, and [damage after the proposal](wrong-entry-is-believed.md) no longer can.
- **Cause:** only a failure inside a tenant's command is contained. Any other on the loop stops the node, as does an `Error` or a failure to read a checkpoint.
- **Fix:** an entry of a shard that cannot be parsed sets all that shard's tenants aside, and `tenant recover` brings each back. Every replica has the same bytes and the same level, so all do the same. An unknown format version still stops the node, as do the other failures above.
- **Cost:** those tenants need a recovery even once a release can read the entry.
- **Rejected:**
  - Skipping the entry. It names no tenant to set aside, and a replica cannot know that the others fail too. One of a later release would run it, and they would answer differently.
  - Stopping only its shard. That shard could write no checkpoint, so it would pin the node's shared log until the disk filled, and stop the others later and less plainly.
- **Still open:** such an entry of the control group stops its three nodes. Without it their catalogs would lack a change that may be a revocation. `WrongEntryTest.norDoesOneOfTheControlGroup` is expected to fail.
- **Tests:** `WrongEntryTest.anEntryThatNamesNoTenantStopsNoNode` and `itsShardsTenantsCanBeRecoveredAndTheOthersServe`.
