# A partial restore lost a tenant that 0.3.0 had recovered (partly open)

- **Found by** a model testing [the fix for restores around a recovery](restore-drops-recovered-tenant.md) on real nodes.
- **It showed** when only a home's nodes were restored from a backup that 0.3.0 took before or during a `tenant recover`, and the control group was not. From before: 6 of 6 such tenants got 404, and a `PUT` made them empty. From the middle: one served half its replay, without its 50 retractions.
- **Cause:** 0.3.0 recorded neither which tenant a recovered one replaced, nor that a replay was under way. The earlier fix rests on both.
- **Fix:** both are worked out from what the shard holds.
  - An unlisted tenant with a listed one's seed and a lower ID takes the name back if no shard has that one's home (`FormerTenants`). Until then its shard answers 503, so a `PUT` makes nothing. The guess frees no data.
  - A replay of 0.3.0 ended with a leap past its source. So a tenant under the old rules counts as unfinished while its shard holds a stopped one with its seed and a lower ID that it has not passed (`TenantReplica.isUnfinished`).
- **A gap in that fix,** found by a model testing it on real nodes: at the moment when the name went back, the shard called the heir unknown to a node that had not yet heard. A `PUT` made the heir anew, and 5 acknowledged writes were lost.
  The first guess, a directory from the backup, was wrong. A shard that has gone back now answers 503 for a former tenant too (`norThroughANodeThatHearsLaterOfItsReturn`).
  `andIsNeverUnknownMeanwhile` had passed by the luck of its seed: it failed on 22 of seeds 1 to 30 without this, and fails on none with it.
- **Still open,** when the old and the new home are on different shards:
  - If the home was about to move when 0.3.0 recovered it, half a replay lies alone on the other shard, and serves. Nothing there tells it from a whole tenant, so every tenant under the old rules would have to ask every shard before it serves. That was not tried.
  - If the new home has moved since and its shard is restored too, the tenant gets 404 for up to 5 seconds. A `PUT` gets 503, since it asks the former homes.
- **Cost:** a shard that has gone back looks through its tenants before it calls one unknown. No format changes.
- **Tests:** `OldRecoveryRestoredTest`, which writes the entries and the directory that 0.3.0 would have left. Two of its tests are expected to fail. Both stories were also run with backups from real 0.3.0 nodes, and lost nothing.

**Settled in 0.5.0:** the census sees all shards before any tenant serves, so it tells half a replay by its source on another shard, and no tenant is unknown meanwhile. The tests are in `RestoredNamesTest`. See [the census](../census.md).
