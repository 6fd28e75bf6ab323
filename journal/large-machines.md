# One node on a large machine

## Problem

One thread ran all of a node's shards, so a machine of eight cores did little more than one of two. The manual said to start several
nodes on it, each with its own ID, ports, directory and memory, and to give them one zone. Forgetting the zone could put all
three replicas of a shard on one machine.

## Options

| Option | Why or why not |
|---|---|
| Several loops over one log, one memory pool and one set of peers | All three, and admission, would be shared between threads, and the simulator could no longer replay a node |
| A supervisor that starts one JVM for each loop | Separate collectors, but each compiles the same code, and they cannot share the peer port |
| **Several whole protocol stacks in one process** | Chosen. The protocols, and so all that the simulator checks, are unchanged: each loop is a member with an ID such as `a~2` |

Only the last was built. Its price is that loops of one node talk over TCP and TLS like strangers, and that one collector pause stops them all.
A direct hand-over between them would have to repeat the handshake's check that both belong to one cluster, and was not needed for the target.

What had to know of loops is small, and all of it asks `LoopIds`:

- Placement never puts two replicas on one machine, and splits no cell into parts with fewer than three.
- A loop's siblings are no witnesses of its clock, and hearing only them counts as being cut off.
- `status`, `decommission`, `vouch` and `accept-loss` speak of whole nodes.

A replica may move between two loops of one machine. For the moment between its promotion and the old one's removal that machine has two votes
of four. A commit then still needs another machine, but losing this one in that moment stops the shard. Without such moves, three machines could never even out
their loops: the first loops found the cluster, and hold all its shards before the others can join.

## Ports

A port for each loop's peers would have been simplest, and would have broken any cluster whose firewall opens only the documented one. So a caller names
the loop in one leading byte, and the socket moves to that thread before TLS begins.

For clients both were needed. On one shared port, three lookups in four would land on the wrong loop and cost a hop. With only a port for each, a load balancer
would send everything to the first. So the node's port deals out its connections, and routes name the loops' own ports. A client that cannot reach those loses only time.

## How many

A directory keeps its number of loops, since adding one shrinks every other's share of the memory under data that is already there. So no upgrade and no
change of machine alters it. Four loops run on two cores as four threads do. A node that comes back with an empty disk and fewer loops says so when it joins,
and the catalog drains the rest.

## Figures

Three machines each, field traffic on a million people, 20 seconds a row, answers checked. The 8-core rows are a second attempt, five minutes later, on a build a few commits
newer. In the first, the hosts took up to 4 of their 8 cores, the drivers were late, and 234,000 events a second was the most.

| Cores | Offered, events/s | Taken | CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|
| 2 | 45,000 | 45,000 | 43 | 418 | 48 |
| 8 | 180,000 | 180,000 | 32 | 420 | 24 |
| 2 | 60,000 | 60,000 | 35 | 419 | 55 |
| 8 | 240,000 | 241,000 | 26 | 297 | 18 |
| 2 | 75,000 | 75,000 | 31 | 1,075 | 71 |
| 8 | 300,000 | 297,000 | 27 | 711 | 41 |
| 2 | 90,000 | 84,000 | 34 | 10,000 | 194 |
| 8 | 360,000 | 340,000 | 28 | 10,000 | 127 |

The launcher gives such a node the parallel collector and a young generation of 256 MiB a loop. Pauses were 11 to 30 ms. The serial collector was not tried.

Idle with 10,000 tenants, a node of four loops used 4.4 to 7% of a core, and a node of one 1.7 to 2.4%, of which a fifth was still the compiler.
We expected the tenants to be the cost. They are about a tenth: the rest is each loop waking for Raft's heartbeats and a dozen timers. Letting idle groups sleep would remove
it, and is not built.
