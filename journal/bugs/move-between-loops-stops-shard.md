# One crash during a move between loops stops a shard

- **Found by** a model testing replication and disks.
- **It showed** after `--loops` was raised. A node was killed while a replica moved between two loops of another, and the shard served nothing although two nodes had all its data.
- **Cause:** `Reconciler` removed the old voter before it promoted its twin, which left two voters. In the other order the machine has two of four votes, and its own loss stops the shard.
- **Fix:** no replica moves within a machine. The planner calls off such a move of an earlier release. It also founds new shards only as far as three machines have loops for them, so machines that gain loops in turn still end up even.
- **Rejected:** a swap in one entry, whose old and new majorities need not meet. Joint consensus would be right, but MicroRaft lacks it.
- **Cost:** a machine's first loops keep the replicas that they had, and one large machine among two small ones has idle loops. Tenants still move to the quieter shards.
- **Test:** `ReconcilerTest`, and the simulator now fails at any move within a machine. They replace the tests that demanded such moves. The planted bug `two-votes-on-one-machine` now breaks the choice of founders.
