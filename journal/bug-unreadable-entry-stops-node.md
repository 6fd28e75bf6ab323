# A committed entry that cannot be read stops its nodes

- **Found by** the developers, who listed it among the limits.
- **It showed** in a simulated cluster, with an entry of an unknown kind. No request is known to make one.
- **Cause:** only a failure inside a tenant's command is contained. Any other on the loop stops the node, as does an `Error` or a failure to read a checkpoint.
- **Open, with no fix tried:** such an entry names no tenant to set aside, and skipping it could part the replicas. Stopping only its shard would spare the node's others.
- **Test:** `WrongEntryTest.anEntryThatNamesNoTenantStopsNoNode`, expected to fail.
