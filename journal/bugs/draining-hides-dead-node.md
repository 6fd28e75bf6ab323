# Decommissioning a dead node silenced its alerts

**Found by** a model testing the control plane. `idgraph_nodes_down` and `idgraph_shards_degraded` fell to 0 while shards had two
replicas.

**Cause.** The state `draining` took the place of the node's health.

**Fix.** The view carries both. Gauges and routes go by health.

**Test.** `AlarmsTest.aDeadNodeIsStillDownWhileItDrains`.
