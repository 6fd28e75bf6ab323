# Why the cluster stayed behind after a hiccup

## Problem and method

In four of nine [comparisons with Valkey](duel.md) at 400,000 events a second, a hiccup left the cluster behind for good.

Six nodes of two cores took field traffic from a small driver in C, which retries as `bench` does and checks only `as_of`. The faults were stopping all nodes for 2 seconds, and
stopping one or all for 20 ms in each 30. Temporary counters timed each shard's stages, and they took a lock. The nodes were under three minutes old. Unless it says otherwise,
each figure is one run on a machine that was also building, so only large differences mean anything. Most changes were not timed alone.

## What we found

We expected work to be done twice, and little was. In the first collapses ten of twelve shards answered in about 50 ms, and four nodes had a third of their CPU idle.
One loop was saturated. It led the largest tenant, and every request had events of that tenant.

| Loop | Evidence | Change |
|---|---|---|
| The largest tenant's epochs took turns with followers' work | An epoch of 6,000 events, a few milliseconds of CPU, took 230 to 440 ms to commit and run | Led shards go first. A busy follower leaves entries in the log. Offered 750,000, a turn without it saved 263,000, and two with it 379,000 and 449,000 |
| One busy loop shrank every window to its floor, where batches are small | Turns with windows of 1.1 to 2.8 MB saved 233,000 to 449,000, at 12 to 16 µs of the loops an event. Those with the free window saved 446,000 to 678,000, at 8 to 10, except the first and coldest, which saved 277,000 | Windows shrink only when both of a shard's followers are 2 s behind |
| A node counted its own pause as its peers' silence | After the stop, 5 to 12 of 13 groups changed leaders, unevenly | Timers and the library's clock leave pauses out. Five later stops on that machine changed no shard's leader |
| A backlog's large epochs lost their priors, so a client's `at_least` ran ahead of the other slice. A slow answer pushed it on again | 7,000 to 17,000 lookups a second went to the loop at 700,000 events or more, with about three messages each | Priors hold 32,768 entries and last six gaps between write sets, and the slow path uses them. At 650,000 it was then 1,600 to 4,400 |
| The old generation grew inside young pauses, which then brought elections | Pauses of 200 to 1,400 ms, about half of it in touching pages | The heap is grown at the start |
| Refused parts, sent up to 13 times, filled the window | The queueing model | They count a sixteenth while the other parts are prompt |
| Nothing bounded the delay of whole tenants' batches | They took up to 4 s on a slow leader | `BatchLine` refuses them after 1.5 s |
| A checkpoint took a starved loop for an idle one | By reading the code | It takes its least share while work piles up |
| `bench` did not renew its routes in the warm-up, so lookups stayed on former leaders | By reading the code | It renews them every 5 s, as the Java client does |

## Before and after

A machine of its own alternated the two, both with the grown heap. The later code had the counters, and refusals counted a sixteenth even when every shard was busy.
The waits count as back when an acknowledgment's p99 is under 300 ms.

| | Waits back after a stop of 2 s | Saved of 700,000 | Saved of 1.4 million | Waits back after that | Full collections |
|---|---|---|---|---|---|
| Before | Over 14 s, 8 s, over 14 s | 434,000, 666,000, 559,000 | 321,000, 453,000, 306,000 | 8 s, 2 s, 6 s | 1, 2, 2 |
| After | 10 s, 8 s | 518,000, 609,000 | 369,000, 468,000 | Over 12 s, 6 s | 13, 9 |
| After, while the host withheld a tenth of the cores | Over 14 s | 273,000 | 193,000 | Over 12 s | 8 |

**That is no clear gain, and a flood's end was worse.** Lookups took seconds in five of the six floods. Cheap refusals had made a new loop: 300,000 to 400,000 events a second were
parsed and refused on nodes with no CPU to spare. So the condition that other parts be prompt was added afterwards.
On the shared machine, in a quiet minute, the waits were back 6 and 4 seconds after two stops.

The final code had one run on the shared machine, without the counters. It also has the day's savings in writes, lookups and the balancer.

| Phase | Result |
|---|---|
| All nodes stopped for 2 s at 400,000 | The waits were back after 6 s |
| 700,000 for 20 s | 691,000 saved, with no refusal. By the second, the p99 was up to 1.3 s to acknowledge (2.4 s just before the flood) and 75 ms to look up |
| 1.4 million for 10 s | 569,000 saved, and lookups took up to 2.5 s. The backlog took 10 s to drain |
| All nodes at a third of their CPU for 6 s | Leaders changed, events were given up, and the backlog was only nearly gone after 12 s |

So the aims of 5 seconds, and of 25 ms for lookups in a flood, are missed.

## What failed, and what is left

- Raising the loops' priority over the compiler's, longer turns and a fixed budget for a turn showed no steady gain.
- Calling a line at the door a flood after one second refused a cold cluster's writes in the model.
- The largest tenant's epochs are delivered one at a time, three or four a second on saturated nodes. That is about its share of 400,000, so it catches up last.
- A request keeps all its parsed events until its slowest part ends. With the bodies at the door, a busy node then promotes 50 MB a second or more, and a full collection takes 300 to 600 ms.
- After a first hiccup the compiler takes 30 to 45% of a core on each node for ten seconds or more.
- At 1.4 million, lookups take three quarters of one of each node's two cores.
- [Floods through the Java client](bugs/writers-starve-their-compiler.md) were measured later.
- A starved machine still delays other tenants. It is the gateway of a sixth of the requests, and a mixed request is answered only when its slowest part ends.
