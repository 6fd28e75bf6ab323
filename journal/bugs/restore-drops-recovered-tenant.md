# Shards restored from before a recovery lost the tenant

- **Found by** a model testing restores on real nodes.
- **It showed** when a tenant was recovered after a backup, and the nodes of its home were restored from that backup while the control group kept its data. 3 of 3 tenants got 404 `unknown_tenant`, from `tenant recover` too, and status listed no problem. The backup held them whole.
- **Cause:** a shard freed any tenant that the directory listed as replaced. The restore had erased the successor.
- **The same mistake nearby:** a backup from the middle of the replay brought back half a successor, which served, while the whole predecessor was freed.
- **Fix:** a former tenant is freed only once the one with its name has a home in office, is not set aside, and has slices that agree, and once the control group has confirmed the directory (`FormerTenants`).
  If no shard has that home, the former tenant takes the name back. The other then counts as former, so restoring a later backup brings it back in turn.
  A stand-in's own log says whether it is finished, and an unfinished one serves nobody. It gives way to a later home of its own, or else to its predecessor, and is set aside if neither is left.
- **Rejected:** telling an unfinished stand-in by its position. A salvage begins past its predecessor's end.
- **Cost:** two kinds of shard entry, a part in checkpoints, a list and a change in the directory, and one call between nodes. A predecessor keeps its memory while its successor is set aside.
  The name goes back only when every shard has answered, so one stalled shard keeps the tenant at 503.
- **Left as it is:** a predecessor that had lost its home before a salvage does not take the name back. Its slices stay until a `PUT` or a salvage makes the tenant anew.
- **Tests:** `RestoredRecoveryTest`, which restores the control group, the home or both from five stages of a recovery, and `LateSuccessorTest.aTenantStaysIfOnlyItsShardsAreRestoredFromBeforeItsRecovery`.
