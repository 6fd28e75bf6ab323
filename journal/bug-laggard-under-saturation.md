# A replica that was behind kept its shard from serving

- **Found by** a model restarting real nodes in turn under a saturating load.
- **It showed** twice as a node that stayed `recovering` for over 90 seconds. In 3 of 32 restarts that waited only for `/readyz`, a shard was unserved for about 8 seconds.
- **Cause, shown with seeds:** a replica that has stored entries and not applied them does not stand. If it has the longest log, it does not vote for the other survivor either, though that one could serve. Whether this is what the real nodes met is not known: four more restarts showed nothing.
- **Fix:** a replica that has to refuse a rival for its shorter log stands after all. A leader whose term is not open hands over to a voter that has applied the whole log.
- **Cost:** a second election, in that case only.
- **Still open:** every replica does the same work, and no leader slows down for a follower. So a laggard gains only what its CPU has to spare, and if all survivors lag, the shard waits for the first to catch up. Pacing writes by a laggard was not tried: one slow machine would then slow every shard that it has.
- **Tests:** `LaggingReplicaTest`, whose last is expected to fail.
