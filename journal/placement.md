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

## The thresholds chosen, as of 0.5.0

### Cells

A shard's replicas, and a tenant's home and slices, lie in one *cell*. A request for one cell's tenants thus meets only that
cell's nodes, and so does a slow or dead machine. `idgraph status` and `GET /v1/routes` give each node's cell.

| When | Action |
|---|---|
| The cluster has 18 nodes or fewer | It is one cell |
| A node joins | It goes to the cell with the fewest nodes of its zone |
| A cell passes 18 nodes | It splits into cells of 9 to 18, each with its share of every zone. Large tenants get larger ones |
| A cell lacks a zone that another can spare, or has under 60% of another's share of it | The two exchange a node |
| A cell has under 6 nodes, or is too small for its largest tenant | It merges with another, which moves no data. What it does not need may then split off |
| After a split, a replica or slice is in another cell than its shard or home | It moves, if there is room |
| A cell is over 28% full or has a hot node, and has 1.1 times its share | Tenants move to other cells. The heaviest stays |
| A lost replica has no room in its cell | It is rebuilt in another, and returns when there is room |

A spread tenant needs a node for every two slices, for every 14% of a node's memory that it fills, and for every 29,000 events
a second, but no more than its share of the cluster. A cluster from release 0.2.0 starts as one cell, and splits like any other.

### Within a cell

| When | Action |
|---|---|
| There are fewer shards than nodes, than 4, or than a tenant's `partitions` | Adds shards. Dead ones do not count towards `partitions`, and only one that has a leader is given a tenant |
| A node is gone or draining | Moves its replicas. Each node sends at most 2 copies at once and receives at most 2, at up to 128 MiB/s |
| No node has room for such a replica | Moves the shard's tenants or slices to others until one has. The heaviest stays |
| A replica has been far behind for a minute and gains nothing | Moves it, one of a node's at a time. That node is passed over for half an hour |
| Two replicas share a zone and another zone has room below 60% | Moves one |
| A node's replicas fill over 60% of its memory | Moves one, or some of their tenants, to nodes below that. From 63% the others may fill up to 63%. No shard or tenant gives up a zone for it: the largest tenant is refused instead |
| Nodes differ in bytes or in their number of replicas | Moves replicas |
| A node leads two shards more than another | Hands leaderships over, through up to three other nodes |
| A node is *hot* | Moves leaderships, tenants, slices, homes or replicas off it, and then waits 30 seconds |
| A whole tenant fills 35% of an average node, in memory or heap | Spreads it, in slices of half a shard. Its giant profiles stay at its home |
| A spread tenant's slices pass 70% of a shard | Widens it in the same way |
| A slice gets 350,000 events or 70,000 lookups a second | Doubles the slices, to at least 4, if there are three nodes for each |
| A shard is 90% full | Moves up to four tenants or slices off it at once, until it is half full. The heaviest stays |

A node is hot when its loop has used over half a core, and 1.15 times the average, for about half a minute. Estimates then choose
what moves: an event of a spread tenant counts once at the home and once among the slices, and a lookup as 15 events. A node
that stays at 1.25 times the average is taken to be slower, and is given less.

A *shard* as a size is the cluster's usable memory divided by its replicas: about 2 GB on machines with 8 GiB. With three nodes
no tenant is spread or moved unless `partitions` asks, since every node holds every shard anyway.

### Room

A node's fullness is the larger of two shares: of its memory, where what is on the heap counts twice, and of its heap, where
the limit for large profiles counts as 80%. At 80% it refuses every tenant's links. Data that is on its way
in or has yet to leave counts too. A node that holds part of a tenant needs room only for what it would gain, and a whole tenant
is expected to grow by half when it is spread. So one tenant that fills three nodes needs five.

| Move | Fills a node to |
|---|---|
| For balance, or to part two replicas | 60% |
| Spreading a tenant for its size or load | 63% |
| `partitions`, a rebuild, a drain, or off a node that is above this | 70% |
| A rebuild or drain that fits nowhere else | 80% for a shard of over 60%. Otherwise only as far as each shard concerned has a node that full already |

What finds no room waits, and is listed as `no_room`.

### Moves that do not end

| When | Action |
|---|---|
| A replica's target is down, or would pass 80% | The move is called off |
| A copy has taken 30 seconds, and one more for every 4 MiB | It is listed as `stalled_move`. The shard's other nodes take turns to lead, since one may reach all the rest |
| It has not ended 20 seconds later, or its target has been `recovering` for 20 seconds | It is called off, and the target is passed over for a minute. A rebuild or drain goes on if no other node has room. Each failure doubles the shard's times |
| The shard has had no leader for 30 seconds | The move stands, but no longer keeps other copies from its target |
| The shard that a tenant is to move to does not answer, or is full | The home sends it nothing, and goes on serving. If the shard is dead and has none of the tenant, the move is called off |

### Limits

| | |
|---|---|
| Tenants | 100,000 |
| Keys | 1,000 a tenant, 1,000 for every tenant, 400,000 in all |
| `partitions` | 4 for each node, but at least 64 and at most 1,024 |

An empty tenant takes 4 KB of heap on each of its three nodes, or 5 KB under ZGC, and a small one with data is counted as 7 to 20 KB. These
count as memory, so a node with a heap of 1 GiB holds 100,000 empty tenants, or about 30,000 small ones. Every other node
keeps about 150 bytes for a tenant and its key.

Shards are never removed and tenants are never narrowed, even if nodes leave, load falls or `partitions` is lowered. So a cluster
from release 0.2.0 keeps its two shards for each node.

### Figures

Run a test with `./idgraph test -pl control -am -Dtest=NAME -Dsurefire.failIfNoSpecifiedTests=false`.

`FullSizePlanTest` is the planner alone, with every wish coming true at once: 2,400 tenants of Zipf sizes grow in 40 steps to
3 billion identifiers of 90 bytes, under 3 million events a second.

| Machines, 4 GiB a core | Fullest node's memory | Spread tenants | Slices of the largest | Largest cell | Replica moves |
|---|---|---|---|---|---|
| 200 × 2 cores | 59% | 11 | 33 | 43 nodes | 297 |
| 400 × 1 core | 59% | 21 | 58 | 62 nodes | 697 |
| 1,000 × 1 core | 49% | 21 | 65 | 80 nodes | 1,344 |

In `LoadBalanceTest`, also on paper, those tenants on 18 machines get 18 shards, each led by another node. Five moves take the
busiest node from 1.37 times the average work to 1.13.

`PlanningEndsTest` checks on random histories, with uneven zones, full nodes and new control leaders, that planning comes to
rest and overfills no node. `-Dseeds` sets how many.

With 1,000 simulated nodes and real replication (`ManyNodesTest` with `-Dnodes=1000 -Dtenants=10000`), the control leader gets
530 messages a second, and no other node talks to more than 8 peers.  `simulate large` runs whole nodes at full size.

Three real nodes of 4 GiB, on eight cores of a shared machine, create 100,000 tenants and their keys in 30 seconds, and restart with them in 7. With those idle,
each uses about 3% of a core. The collector then pauses for 100 to 500 ms while tenants are made or loaded.
