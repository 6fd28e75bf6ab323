# The climb with cells

Cells and placement by load had run only on paper. We took field traffic to 24 nodes on one machine, to 60 machines and to 200, each with two cores.
[Scaling](../docs/scaling.md) has the last figures. Every row here is one run, and the build changed between rungs.

## 24 nodes on one machine

Two cells formed, and 20,000 events a second had no retry. The benchmark's collectors did not split by cell until then, and one driver did the whole backfill.

## 60 machines

At 450,000 events a second three cells of four kept an ack p50 of 130 ms. The largest tenant's never did, and this rung was never clean.

| Run | Taken, events/s | Ack p50, p99 | What we found | Change |
|---|---|---|---|---|
| 1 | 450,000 | 210 ms, 1.5 s | One hot node had sent the second largest tenant to another cell. Its slices moved at 2 MB a second for seven minutes, and about its share of events was refused | Nothing over 128 MiB moves to even out work |
| 2 | 384,000 | 196 ms, 10 s | The largest tenant saved next to nothing. Its cell was the busiest | Deal spread tenants by slices |
| 3 | 385,000 | 159 ms, 11 s | The same. Its home's leader had lost half its CPU time to other guests, and so its loop looked idle | Starved nodes lead nothing |
| 4, as 3 without lanes | 430,000 | 169 ms, 11 s | Lanes opened because the home was behind, and nearly doubled the cluster's messages | Being behind no longer opens them |
| 5, with the rule for starved nodes, and lanes as in 3 | 379,000 | 155 ms, 11 s | The other cells' p99 fell to about 180 ms. This one's machines were all past 1.1 cores | |

Runs 1 and 4 are figures of single drivers, scaled. The last two changes were never run together at this size, nor with the dealing by slices in force (see below).

About one machine in ten lost over 30% of the CPU time that it asked for, for minutes on end. Timer lateness would have been a more general sign, but an overloaded
loop is late too, and would hand its burden to a neighbour and get it back.

The largest tenant alone, on 59 slices, at its share of the peak of 225,000 events and 30,000 lookups a second:

| Home | Lanes | Taken | Ack p50, p99 | CPU, µs an event |
|---|---|---|---|---|
| Just restarted, sharing its machines | Shut | 165,000 | 1.6 s, 11 s | 84 |
| The same | Open | About 35,000 | | |
| Warm, and mostly cleared | Shut | 226,000 | 367 ms, 530 ms | 47 |
| The same | Open | 225,000 | 94 ms, 147 ms | 63 |

That is why we went on although the rung was not clean.

## 200 machines

The largest tenant backfills at 230,000 events a second at best, so it began on the 60, and 140 joined later. They were `up`, in cells, within a minute.

- **The split took four of that tenant's shards.** Cells were dealt whole shards by where their replicas were, and the balancer had just moved some. Bringing the slices back cost
  a third of its rate for ten minutes. A wide tenant's shards now stay with it.
- **Dealing by slices had never worked outside its test.** A `PUT` created the tenant with one partition and then raised it. The second to fifth largest landed in one cell.
  We deleted 23 tenants and made them again with the fix. Under the peak the cells' mean loops then lay within 0.30 to 0.36 of a core.
- **So the backfill ran out of time.** We topped it up with whole tenants, at 5 million identifiers a second, and stopped at 2.2 billion. Some drivers gave up after two minutes of 429s
  from one tenant, with over 1,000 requests in flight. We did not confirm that those tenants were being moved.
- **The home's machines filled up while its tenant was idle,** since only a hot node was cleared. They are now kept clear from 32 slices on.

| In order | Offered | Taken | Ack p50 | Ack p99 | Lookup p99 |
|---|---|---|---|---|---|
| Straight after the backfill, with about nine tenants moving | 1,000,000 | 1,000,000 | 137 ms | 762 ms | 55 ms |
| The home sharing its machines | 1,500,000 | 1,260,000 | 299 ms | 13 s | 10 s |
| The same, 90 seconds later | 1,200,000 | Stopped: the home had no leader | | | |
| Its machines being cleared during the warm-up | 1,200,000 | 1,141,000 | 134 ms | 10 s | 254 ms |
| Cleared, and nothing moving | 1,000,000 | 1,000,000 | 117 ms | 266 ms | 24 ms |
| The same | 1,200,000 | 1,200,000 | 135 ms | 389 ms | 60 ms |
| The same | 1,500,000 | 1,454,000 | 175 ms | 10 s | 536 ms |

### An overloaded home does not recover under load

This stands. Once the home is behind, its three machines saturate while their loops fall to a fifth of a core: the rest is the network. In a profile the largest call that it served was
a single read. By reading the code, a gateway whose view of the tenant has grown old asks the home once for each lookup, which is 30,000 calls a second at the peak. Refused events also
still travel to it. It recovered within seconds of the load's end. Sharing that call among a node's lookups is the thing to try.

## Wrong guesses

- That a node's work follows its events, as the planner has it. Whole tenants hardly showed; slices did, since each epoch costs every slice about the same.
- That the starved leader alone explained the collapse. With it gone, run 5 was no better.
- One warm-up reported lost identifiers. We had started it while its own small backfill was still being sent.

## What these runs were built from

The 200 machines ran commit `7e287bb5` with three later changes put in by hand: lanes no longer open for being behind, a `PUT` passes its partitions on, and the control
leader clears a wide home. Their drivers, unlike the released one, looked up no backfilled person in a run's first moments, since the backfill was incomplete.

Not run: 1,000 machines, and any rate above the peak.

## Against the targets

| Target | Result | |
|---|---|---|
| 1.5 million events a second of field traffic on 3 billion identifiers | 1.2 million on 2.3 billion. At 1.5 million, 1.6% were given up | Missed |
| Within a p99 of 250 ms to acknowledge and 10 ms to look up | 266 and 24 ms at a million | Missed |
| One tenant at 1.5 million, with an ack p99 under 400 ms | 589,000 with 680 ms; see [lanes](lanes.md) | Missed |
