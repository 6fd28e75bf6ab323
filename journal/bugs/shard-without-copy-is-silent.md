# A shard with no copy left was not listed, and kept its tenants for ever

- **Found by** a model testing the operator's tools.
- **It showed** as 503s with no problem listed, and `accept-loss` saying that no shard waits. Not even `--discard` worked.
- **Cause:** only a replica with a log reports a stall, or can reopen its group.
- **Fix:** the survey of stalls also asks which shards each node has and lacks, and a node that lacks a leaderless shard makes one every 5 seconds. On `accept-loss` one of them founds the shard again and reopens it, so it gets a new generation and its tenants leap. Dropping the shard from the directory would have left homes and successors pointing at nothing.
- **Cost:** two more lists in the survey's answers.
- **Tests:** `GrownClusterLossTest.aShardWithoutAnyCopyIsListedAndCanStartEmpty` and `aTenantWhoseHomeHasNoCopyIsSalvagedFromItsSlices`. Both fail with the report switched off, and with the reopening switched off.
