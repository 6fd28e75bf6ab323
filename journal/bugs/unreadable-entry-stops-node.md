# A committed entry that cannot be read stops its nodes

- **Found by** the developers, who listed it among the limits.
- **It showed** in a simulated cluster, with an entry of an unknown kind. No request is known to make one, and [damage after the proposal](wrong-entry-is-believed.md) no longer can.
- **Cause:** only a failure inside a tenant's command is contained. Any other on the loop stops the node, as does an `Error` or a failure to read a checkpoint.
- **Left open,** since both ways on are worse than a stop:
  - Skipping the entry. It names no tenant to set aside, and a replica cannot know that the others fail too. One of a later release would run it, and they would answer differently.
  - Stopping only its shard. That shard could write no checkpoint, so it would pin the node's shared log until the disk filled, and stop the others later and less plainly.
- **Test:** `WrongEntryTest.anEntryThatNamesNoTenantStopsNoNode`, expected to fail.
