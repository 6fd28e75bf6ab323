# Each rate has one bucket, at the tenant's home

**The problem.** In a trial one tenant's key added 3.5 million cookies in 30 seconds, and nothing could stop it or count it. A rate must hold for the whole cluster, also for lookups that never leave the lookup thread.

**Options.** Only the last was built.

- *An equal share for each node* gives a tenant whose traffic is on one of six nodes a sixth of its quota.
- *Shares from the control leader* lag by a heartbeat, stop with that leader, and put 100,000 tenants' traffic through one loop.
- *A check at the home alone* is exact for writes, but a refused batch has crossed the network by then, and most lookups never go there.
- *Leases from one bucket at the home's leader.* A loop asks ahead for what it used in 200 ms, and gives back what traffic leaves behind. A request that finds no tokens waits one round trip.
  Letting it through on credit would allow one extra batch for each loop.

The quota of identifiers is checked at the home, where the count is exact. A first version ended at 2,000 for a quota of 1,000, since the gateway had joined twenty small batches into one. It now joins less for a small quota.

**Usage.** Positions leap and include the system's entries, so `events` is a counter beside the log's digest, and goes wherever that goes. Lookups are summed at the home's leader and logged every 5 seconds, and only logged sums are shown.

**Measured** on three nodes of two loops, with a quota of 5,000 events and 2,000 lookups a second, in phases of 10 seconds. The neighbour sent 6,000 events and 600 lookups a second. There were three runs, with two phases of each kind.

| The tenant sends | Events taken, of the quota | Lookups | The neighbour's write p99 in ms, by run | Its lookup p99 |
|---|---|---|---|---|
| 0.9 times | All but two batches | All but one batch | 16, 7; 9, 15; 9, 7 | 0.7 to 2.8 |
| 10 times, evenly | 1.15 | 1.14 | 82, 74; 32, 26; 12, 4 | 0.7 to 2.2 |
| 10 times, to one node | 1.04 | 1.04 | 114, 111; 26, 50; 4, 4 | 0.7 to 1.1 |

Medians never rose. The slow writes of the second run came in bursts, on several nodes at once and without slow lookups, and builds shared the disk. Only the third run timed that disk: its one burst came with a slow sync.
So the disk is the likely cause, but that is not shown.

With no quota set, the new code is 0.33% of the CPU samples under field traffic at 150,000 events a second, nearly all for counting lookups. That leaves out running the logged sums on the replicas.
