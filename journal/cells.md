# Cells, and balance by what is measured

## The problem

A collector's request holds some 700 tenants, and so meets nearly every node. On 196 machines a bare skeleton of this system missed the
acknowledgment's 250 ms that way, and kept it when tenants were placed in groups of 14 nodes. Writes also cost for each shard and peer, and
0.2.0 made two shards for each node. All figures below are from the planner on paper, unless they say otherwise.

## Shaping cells

A cluster must get its cells while it grows one node at a time, when a hundred join at once, when it shrinks, and when it is upgraded.
We wanted one mechanism for all four.

| Option | Why not |
|---|---|
| Compute the best cells afresh each round | Any change in load could move everything |
| Move single nodes between cells | Each such move copies all that the node holds, and its old cell keeps too many shards |
| **Merge and split, by relabelling** | Chosen |

A merge moves nothing. A split relabels nodes and shards, and two small rules then bring stray replicas and slices home. A cell grows for a large
tenant by merging. An upgraded cluster is one oversized cell: 100 nodes with 200 scattered shards and 100 GB settled in 12 rounds, with 172
replica moves and 56 tenant moves, and no node passed its limit.

## One shard for each node

With three replicas on a node, moving one is too coarse to balance anything, so tenants have to do it. The first version overfilled nodes while
2,400 tenants grew to 270 GB. The table has the fullest node's share of its memory at the worst moment; the limit is 70%.

| Each with those above it | 200 nodes | 400 | 1,000 |
|---|---|---|---|
| Cells, with the old rules inside them | 81% | 101% | 89% |
| Fair shares for each cell, and a tenant's cost counts the shard's nodes too | 69% | 70% | 58% |
| Spread only onto nodes with room, and not onto the home; less doubt of work | 65% | 76% | 58% |
| Pick slices one at a time; thinner slices when changing cells | 72% | 66% | 58% |
| Shed replicas from 60%, not 70% | 61% | 62% | 58% |

We had assumed that new shards lay scattered. In fact each three go to the same three nodes, and sorting shards by cost then put a tenant's
slices all on one such triple, which is why they are now picked one at a time. We kept the triples: a node replicates with two peers and not six,
and fewer pairs of failures stop a shard. In return a failed node's leaderships and rebuilding fall on two nodes.

## When to move

On 18 real machines under field traffic, the old balancer made 64 handovers and 7 replica moves in 45 seconds. It acted on five-second samples
of events, which its own moves, refusals and compiling had distorted. Now the loop's CPU time says whether a node needs relief, and the estimates
only say what to move. With rates wrong by up to 90% and no busy node, nothing moves.

To place by CPU time directly, we considered dividing a node's work by it. But a node's fixed costs would make it look slower the more it shed.
Its speed is instead marked down by 3% at each report while it stands out, and left alone in a band below that. A machine of half the speed ends
at 1.18 times the average busyness, after 45 moves.

## The control leader

Its reply carries every change that the caller lacks. With a call for each new tenant, a burst therefore cost its square; nodes now have one such
call in flight. Routes used to ask it for a view of the cluster, and now get leaders with the heartbeat.

Three real nodes with 10,000 idle tenants used 4.9 to 5.6% of a core each. A third of that was the homes' ticks, and a quarter each two surveys of memory.
Skipping them while a shard has not changed left 2.0 to 3.1%, with the control leader's plans the largest part. Skipping those while nothing has
changed left 1.3 to 1.9%. The machine was shared and busy, and the last reading came later after the start than the one before, when less was being compiled.

## On paper and in the simulator

Run a test with `./idgraph test -pl control -am -Dtest=NAME -Dsurefire.failIfNoSpecifiedTests=false`.

`FullSizePlanTest` is the planner alone, with every wish coming true at once: 2,400 tenants of Zipf sizes grow in 40 steps to
3 billion identifiers of 90 bytes, under 3 million events a second.

| Machines, 4 GiB a core | Fullest node's memory | Spread tenants | Slices of the largest | Largest cell | Replica moves |
|---|---|---|---|---|---|
| 200 × 2 cores | 59% | 11 | 36 | 43 nodes | 280 |
| 400 × 1 core | 60% | 21 | 65 | 66 nodes | 709 |
| 1,000 × 1 core | 55% | 21 | 70 | 71 nodes | 1,315 |

In `LoadBalanceTest`, also on paper, those tenants on 18 machines get 18 shards, each led by another node. Five moves take the
busiest node from 1.37 times the average work to 1.13.

With 1,000 simulated nodes and real replication (`ManyNodesTest` with `-Dnodes=1000 -Dtenants=10000`), the control leader gets
530 messages a second, and no other node talks to more than 8 peers. 10,000 tenants asked of all nodes within a second cost it
3,700 messages and 144 MB. That run counts messages, not CPU time.

[Scaling](../docs/scaling.md) has the figures from real machines.
