# The Kafka sink

## Problem

Every user who wanted changes downstream had to write a follower. The hard parts are the same for all: keeping a place for each tenant, and getting a table right again after a 410 without leaving an erased value in it.

## Choices

These were reasoned. The rivals were not built.

| Question | Choice | Rival, and why not |
|---|---|---|
| How are records and positions kept in step? | One transaction for each 200 ms | Flush, then save positions. A paused sink, or a second one, could then write an old value over a tombstone, and nothing would ever correct it |
| Which keys are stale after a 410? | Publish the export, keep salted 64-bit hashes of its keys, and read the map for others | Tombstone everything first: the table would be empty for a while. Keep all keys: the sink would be as large as the graph |
| How are idle tenants kept cheap? | Sort by last change, and cut into about 12 calls. The idle ones stay open | One call: each round would name 100,000 tenants |
| What follows a failure of Kafka? | Close everything, and start from the saved positions | Abort and carry on: a second way to recover, which would rarely run |

Kafka reports a transaction that timed out and one that another sink ended in the same way. So each sink writes its ID among the positions, and looks there before it takes the transactional ID back.

## Measured

`KafkaSinkLag` sends 50 links a second to random tenants, and times each from its acknowledgement until a `read_committed` consumer has it from the map. There was one broker, with one partition a topic.

| Load | Result |
|---|---|
| Field traffic, 400,000 events and 42,000 changes a second, on six nodes of two cores. The sink and broker shared four cores with the drivers | Over 70 seconds, a median of 0.3 s, and a p99 of 0.4 to 1.3 s in each 10. The sink took half a core. One window of the warm-up had a p99 of 2.5 s, and the backfill before it 5.6 s |
| The same, with the sink started about 3 million changes behind, on cores with four runnable threads each | It got under one core, published 35,000 to 55,000 changes a second, and had not caught up after 80 seconds. That run's probes were malformed, so it gave no lag |
| 100,000 tenants with only the probes, on three nodes and shared cores | A p99 of 23 s while the sink started, and 1.0 to 1.3 s after a minute |
