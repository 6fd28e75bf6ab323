# Each tenant's share of a node

## The problem

Release 0.2.0 bounded memory by what came in, not by what it produced. Two requests of 940 wide links ran three nodes out of heap, and again at
every restart. One lookup with `members` killed a node. Ten thousand long polls, or 45 unread pages of the log, locked out
every other tenant and the probes. Each case had been found by itself, so we went through what a request can make a node hold or do, and
then wrote `idgraph storms greed` to compose such requests.

## Writes

An event of 16 identifiers has 120 pairs, and a held or retracted pair stores both ends twice. So an 8 MB request could store 230 MB.

| Option | Why, or why not |
|---|---|
| A lower limit on bytes | With 8-byte identifiers the factor is still 60, and ordinary batches would pay for it |
| Take any request, in small epochs | A million pairs take longer than a request may, so its sender would repeat it for ever |
| **Weigh it: refuse the heaviest, reserve for the rest, and cut epochs by weight** | Chosen. Only what passes 1 KiB an event counts, so ordinary traffic reserves nothing |

`Capacity` had subtracted a figure that already held the heap, so large profiles counted as nothing. It also let unlinks use 85%
whoever sent them, and knew of a crowding tenant only on its home's leader. Now every tenant must leave an eighth of its own size free, on every replica.
"No more than it leaves free", the rule for requests in flight, would have cost a lone tenant half its cluster. The eighth costs it 11%, where it was 6%.
On 1 GiB nodes an eighth is only 55 MB, and in two of thirteen runs of the storm, neighbours were turned away in its last part. We did not
catch the message, and took it for want of room: a tenant now leaves up to a quarter, to reach 128 MiB.
On 4 GiB nodes, links that would build 40 profiles of 250,000 are now refused during the 13th to 15th, with the nodes at 1.4 GiB.

## Answers

Reserving each read's worst case before it starts was the first plan. That is 16 MiB, so a 1 GiB node could have run three at a time, and one shard
without a leader would have held them all. So the bound is in three places.

- **Where it is made.** A reply has at most 16 MiB, and its tenant then rests for four times what it cost. That bounds the loop's time, and the bytes on their way.
- **Where it arrives.** It stays packed, and is charged to its tenant or dropped with a 429.
- **Where it is written.** Past 128 KiB an answer begins again on a virtual thread, which stops after each 64 KiB until the client has read them. So every
  call's JSON is streamed without being rewritten as an iterator.

Long polls used to ask the home every second, and every 10 ms if the tenant was busy with repeats. A gateway now has one wait for each tenant, which only a change ends.

## Threads

Requests are served as they come until they have taken a millisecond in a row, and then by least time used. Reads that go on to other nodes also take turns, about 512
lookups at once. A turn stops counting after 100 ms, or one tenant's election would stop every other tenant of a shared key.

Refusing is not free either. With 10,000 polls of which most were refused and sent again at once, `/healthz` took up to 190 ms. Refusals are now
paced. Pausing the connection after a refusal would have been simpler, but behind a proxy its next request is somebody else's.

## Connections

Refusing newcomers at the limit lets whoever came first keep everybody out. So a newcomer displaces an idle connection of the account that has most,
and requests in flight are fewer than connections, so there always is one. With 1,024 descriptors and 1,100 idle connections to each node, the nodes held 596.
The same test on the peer port showed that it could still run out, so unfinished handshakes are bounded too.

## The heap

With all that in place the first run of the storm killed nothing, but 1 GiB nodes reached 1,510 MiB. Under 300 MB of the heap was live. The collector kept
70% free after a collection and shrank in four steps, each a pause of over 100 ms, and the watch looked twice a second. With one step, 15% free, a look every
50 ms and 512 MiB kept for the JVM, the peak was 941 to 955 MiB.

What the neighbours still feel is the collector. Large bodies and replies outlive a young generation of 64 MiB. On a machine at a load of 35, in 190 s:

| Collector | Pauses over 100 ms on a node | Neighbours' write p99 in the four parts, ms |
|---|---|---|
| Serial | 17–21 | 131, 128, 292, 809 |
| G1, with two threads | 0 up to the fourth part | 454, 173, 1,048, 919 |

G1's shorter pauses did not help, and that machine was too noisy to say why. Sampling the loop whenever it had used 12 ms without polling found 2 s in
all on three nodes, much of it their start. The longest step after that was 76 ms, in an epoch.

On quiet cores the goal of 100 ms is still missed in three parts of four; `docs/storms.md` has the figures. A node there made about ten full collections in a
run, the longest of 160 to 260 ms. Next would be bodies and replies in pooled memory off the heap.

Collectors that hardly pause were then tried, to see whether the pauses are the whole cause. One shard, eight cores for each run, three runs at a time on a machine at a
load of 20 to 35:

| Collector | Neighbours' write p99 in the four parts, ms | Largest node, MiB |
|---|---|---|
| Serial, three runs | 313–352, 81–103, 341–412, 366–526 | 930–946 |
| G1, aiming at 10 ms | 440, 68, 1,406, 3,540 | 906 |
| Shenandoah | 416, 280, 544, 1,057 | 1,164 |
| ZGC | 337, 61, 238, 547 | 1,548 |

None meets the goal, and two pass the node's memory. Since ZGC misses it too, blaming the pauses alone was a wrong guess. No neighbour was turned away in any of the six.

## Overload from all tenants

On three nodes of one core each, on that machine, field traffic saved 103,000 events a second when offered 120,000, and 105,000 when offered 240,000. But the lookups' p99 went
from 17 ms to 190–290, some of it the driver's own lateness. Each gateway lets a key have 16 MiB of bodies under way, and every young collection copied what they had become, for 25 to 58 ms.

Three quiet runs, with three nodes on three cores, said the same. The best rates were 169,000, 189,000 and 195,000. Offered 400,000, they saved 63%, 83% and 97% of that, with a
lookup p99 of 900, 356 and 304 ms. The driver itself was 900, 262 and 250 ms late, so these are upper bounds.

A window that shrinks when requests are slow would shorten that. It is not built: in a request of 700 tenants one slow tenant makes every request slow, and the window would then refuse
the other 699. It needs a sign that tells a slow cluster from a slow tenant, such as the median tenant's wait.

## The heap again: page faults

On virtual machines a young pause took about 5 ms for each megabyte that the heap grew in it, and a fifth of that or less when the pages were resident. With
6 MiB of survivor space every large body or reply was promoted, and each full collection gave the pages back. That, and not copying, made the pauses of 50 to 150 ms.
It also explains why other collectors had not helped: they take new pages too. One run each on eight virtual cores, one shard:

| Nodes | Neighbours' write p99 in the four parts, ms | Largest node, MiB |
|---|---|---|
| As before, with huge pages | 209, 148, 395, 294 | 946 |
| G1, growing and shrinking | 300, 61, 471, 592 | 943 |
| G1, 420 MiB fixed and touched at the start | 81, 18, 89, 108 | 837 |
| ZGC, 1 GiB fixed and touched | 169, 38, 89, 202 | 1,476 |
| Serial, three spaces of 50 MiB | 123, 41, 181, 153 | 989 |
| The same, with the first two changes below | 117, 48, 105, 123 | 982 |
| Serial, 107 MiB and two of 27, with the first three | 96, 24, 164, 82 | 966 |

A fixed heap cannot also hold large profiles of up to half a gigabyte, so we kept Serial, with a sixth of a young generation of at least 128 MiB for each survivor space.
The same options gave 210 to 630 ms an hour later, on hosts so busy that the calm p99 was 80 to 200. Pooled bodies off the heap were not built: a large write is copied
into five or six arrays on its way, of which the body is only the first.

A watchdog that sampled the loop whenever it was 6 ms late found these:

| What held the loop | For | Now |
|---|---|---|
| The first write to each huge page of the tables | 10 to 28 ms | Another thread makes them resident 8 MiB ahead |
| A reply of 10 MB, copied to a new buffer and sent whole | Up to 56 ms | Pieces of 256 KiB |
| Replies of over 1 MiB, by their collections | | Each further byte costs its tenant six times the rest |
| Surveying 250,000 changed profiles for the lookup table | 300 ms | Steps of 512 |
| Turns of lookup entries, since neighbours' short turns kept restoring the budget | 3 to 4 ms | Only a full, quick turn raises it |
| `explain` across a chain of 250,000, only to refuse it | 14 to 21 ms | It stops at the depth that it could list |
| A giant written to a checkpoint, or given its index, in one step | 20 to 80 ms | Unchanged |
| A giant's members, copied four times | About 2 ms a copy | Unchanged |

In the `overload` storm the driver's own collections, of 40 to 250 ms, are most of what its neighbours measure. With ZGC the driver stalled for seconds, and with G1 it was no better.
