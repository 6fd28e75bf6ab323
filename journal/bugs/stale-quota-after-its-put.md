# A tenant showed its old quota after the change was answered

- **Found by** a model checking a record against the promises.
- **It showed** through a node that had been paused: `GET T` gave the old quota beside a policy that was set later.
- **Cause:** the policy came from the home, and the quota from the node's copy of the directory.
- **Fix:** the node first asks the control leader, for half a second at most.
- **Cost:** a round trip for each `GET T`, and that half second while the control group is silent.
- **Left:** a node that cannot reach the control group shows the last quota that it knows. To it, that is an outage in which tenants must serve.
- **Test:** `ReadPositionsTest.aTenantsQuotaIsNoOlderThanTheCall`.
