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
