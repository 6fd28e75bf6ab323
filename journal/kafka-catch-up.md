# A waiting tenant's records stay in the Kafka topic

**The problem.** The source paused a partition once 32 MiB waited behind one tenant's events. A full tenant never drains, so in a trial 600,000 of its records stopped 520 of a neighbour's 600 for good.
Quotas would have made that a daily event. The source also waited for results after each poll, which caused [two](bugs/kafka-well-tenant-waits.md) [stalls](bugs/kafka-small-polls-stall.md).

**Options.** Only the last was built.

- *A parking topic.* It needs a topic and rights, copies values that may be erased later, and has the same problem inside it, between a full tenant and a slow one. Order across the two topics needs transactions.
- *A file on the source's disk.* It is lost with a container, and does not follow a rebalance.
- *Leave the records where they are.* The group's consumer reads on, and notes one offset for each tenant that had no room. A second consumer reads again from there.

**Details.** The committed offset is still the lowest unsaved one, so Kafka's own tools and a lost note can only cause repeats. The notes travel in the offset's metadata. Each tenant may hold a thirty-second of the free memory,
and less as more tenants stall, as in a switch's shared buffer. A fixed share would let a few dozen tenants on a dead shard take it all.

**Costs.** A partition is read twice while a tenant is behind, and the topic's retention bounds how long it may wait.

**Measured** by `KafkaNeighbourBenchmark`: one real broker, one partition and three nodes, on a shared and busy machine. One tenant has a quota of 2,000 events a second. The neighbour's time from producer to lookup, in ms,
for 150 records in each phase, in this order:

| The other sends | p50 | p99 |
|---|---|---|
| 0.9 times its quota | 84, 42 | 207, 107 |
| 10 times | 24, 30 | 64, 134 |

The drift is the compilers warming up. It is larger than any effect of the flood. With another tenant waiting on all of 40 partitions, a record sent just after a rebalance took 0.1 seconds, in one run.

**Tests that changed.** A step is now one joined poll, where it was a run of them, so three cases of `FeedTest` take more steps to the same end.
The two on small polls now bound a step by its bytes, and that on kept fetches expects waiting tenants in place of paused partitions. `CutLogTest.whileRecordsWaitForRoom` has records of half the size, to fit a tenant's share.
The kill test in `KafkaSourceTest` is paced by a quota, since small polls no longer slow the source.
