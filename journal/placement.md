# Placement: one heartbeat, one measure of balance

## The problem

One thread must watch 1,000 nodes and place 2,400 very uneven tenants on them. A message costs 150 to 300 µs of CPU on
the small machines. Every move copies data, and spreading a tenant makes each of its events about three times dearer.
So the planner has to be cheap, and reluctant.

## Decisions made on paper

These alternatives were weighed and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Failure detection | One call from each node to the control leader, which also carries loads and catalog changes | Gossip: loads must reach the leader anyway |
| Its period | 500 ms, stretched to 2 ms for each node | A fixed 500 ms: 2,000 calls a second at 1,000 nodes, or 30 to 60% of a core |
| Deltas | The log's own changes, applied by the same code on every node | A second format of differences |
| Shards for a node | One a core, at most two | One for every core: a node has one protocol thread, and three nodes on a 32-core machine would have made 96 shards |
| When to spread | Past 35% of a node's memory, and never on three nodes | At the size of a shard: on three nodes that triples the cost and frees nothing |
| A shard whose founders are lost | Leave it unopened and make another | Found the same ID again: the first founders may come back, and then two groups share it |

## Balance

Bytes, work and the number of replicas pull different ways. After three nodes grow to six, the counts can be even
while all the data is still on the old three. A rule for each quantity would undo the others' moves, so there is one
measure: the sum of their squares, each relative to a fair share. A move must lower it, so moves cannot form a cycle.

The first guess was that a margin in proportion to the thing moved would be enough against noise. It was not. The
test gives every rate a fresh error of up to 10% each round. For a small shard beside a busy one, the error in the busy
one's load is larger than the whole margin.

The second version doubts the source: it takes 25% off its work and 5% off its bytes before weighing a move. It also
stops filling a node by choice at 60% of memory, since the first packed nodes up to the limit and growth carried them
over. Both changes were made together.

| 2,400 tenants growing to 270 GB | Margin only | With doubt and headroom |
|---|---|---|
| Moves and handovers in 15 noisy rounds, 200 nodes | 64 | 2 |
| The same, 1,000 nodes | 61 | 10 |
| Replica moves while growing, 200 nodes | 2,099 | 1,049 |
| The same, 1,000 nodes | 4,081 | 2,799 |
| Fullest node at any time, 400 nodes of 4 GiB | 74% | 70% |

The price is a looser balance. On 400 one-core nodes the average is 47% and the fullest sits at the limit.

The search tries every replica against every node. At 1,000 nodes that takes 21 to 26 ms every 5 seconds, and the
repair pass takes 2.5 ms twice a second, so it was left exhaustive. Planning the first 281 rebuilds after losing 100
nodes took 38 ms. The whole catalog, without keys, is 164 kB.

## What random churn found

`ChurnTest` mixes joins, drains, crashes, pauses and cuts on a lossy network. The scripted tests had all passed; some
hundreds of seeds found these.

- A node drained before it had finished reading its disk came back. Naming its disk for the first time looked like
  having a new one.
- A drain that was refused took effect later: the network repeated the request after another node had joined. The
  asked node now checks first, and sends nothing that would be refused.
- A short silence called off a copy. A node is still shown as down after four periods, but a copy is given up only
  after twenty.
- A replica that was removed and later added again never answered, so its move hung. That fault was in replication.

## On real processes

One 32-core machine, busy with other work, so the latencies are only a rough guide. Both runs read a sample of links
back and found them right.

| Run | Result |
|---|---|
| 3 nodes grow to 6, with 20 tenants at 40,000 events a second | Each node had 6 replicas and 2 leaders within 35 s, and 58 to 85 MB |
| One of the 6 is killed | Rebuilt within 72 s, of which 60 are the wait. The slowest write of the run took 1.1 s, before the growth; after it, 0.7 s |
| 36 nodes of 256 MiB in 3 zones, 10 million identifiers in 60 tenants | Formed in 7 s. The largest tenant spread over 4 shards by itself, and then its home gave up its slice |
| 4 of the 36 are killed | Rebuilt in their own zone. The slowest write took 0.8 s |

The first of those runs began with one node leading all six shards, because the first founder usually wins. Founders
are now rotated.
