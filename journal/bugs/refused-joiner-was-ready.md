# A joiner that the cluster turned away was ready

- **Found by** a model testing upgrades.
- **It showed** as 200 from `/readyz` and 503 for every lookup, on a joiner that reached only another node that was turned away.
- **Cause:** a node without shards counted as ready even without a control leader, so that gateways outlast its absence.
- **Fix:** only one that the directory lists does.
- **Cost:** a new node is not ready while the control group is down.
- **Test:** `NodeHealthTest.aJoinerThatNobodyHasLetInIsNotReady`.
