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

On quiet cores the goal of 100 ms is still missed in three parts of four; `journal/storms.md` has the figures. A node there made about ten full collections in a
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

## The bounds chosen, as of 0.5.0

| Limit | Value | Past it |
|---|---|---|
| A body's wait for the window | Half of the request's time limit, so 3.5 s by default | 429, unparsed |
| A tenant's bodies that wait at one node | An eighth of the memory for requests. Once that has overflowed, one window's worth until the flood ends. None while its home is refusing them | 429, unread |
| A tenant's unfinished bodies at one node | 16 MiB | 429, unread |
| A tenant's waiting links, at its home | 8 MiB, or over 256 KiB with the oldest waiting 1.5 s | 429 |
| A tenant's waiting batches without links | The same, counted apart; they go first | 429 |
| All waiting writes on a node | 32 MiB; 48 MiB for tenants with none waiting | 429 |
| The weight of a tenant's unfinished writes | 32 MiB or one request, and half of the room that it has left | 429 |
| Tables on any replica of a shard, with large profiles counted twice | 80% of that node's memory, and all but 512 MiB; 40% at least. A tenant must leave an eighth of its own size free, or up to a quarter to reach 128 MiB, so the largest is refused first | 429 for batches with links |
| Large profiles on a node, and its tenants' own objects | Half of the heap, shared in the same way | 429 for batches with links, and for new tenants |
| What one `block` could make of a tenant's giants | The tenant's own links must leave that free too, on its home's nodes, and three times that if it is spread | 429 for batches with links |
| What a replica that is away or behind has missed | The room that its node last reported. Nodes that have restarted since do not know that | 429 for batches with links |
| The links that a request's blocks would cut, with those of the blocks under way | The node's free room, and a 32nd of its limit more | 429 |
| Tables and large profiles, for batches without links | 16 MiB more, or a 32nd of the smaller limit. Each full tenant may grow by that much, whatever its neighbours have taken since | 429 |
| Free disk on two replicas of a shard | 256 MiB | 429 for batches with links |
| A body of over 256 KiB waiting to be parsed | 2 s | 429 |
| Committed work not yet run on a node | 48 MiB | The node slows its Raft groups |
| History that waits to be written to the scratch file | 8 MiB | Committed work waits |
| A tenant's time on a thread that serves HTTP | After 1 ms of requests in a row, tenants get equal time | It waits; 429 after 2 s |
| A tenant's reads under way at one gateway | About 512 lookups, and apart from them 8 other reads. One that takes over 100 ms stops counting | It waits; 429 after 2 s |
| A tenant's reads of members, paths, links and history, where they are answered | A quarter of the loop, less when others do the same | The gateway asks again; 429 after 2 s. The parts of a spread tenant's read wait, for up to 3 s each |
| Refusals with 413 or 429 | About 3,000 a second on each thread, fewer for large bodies | The answer is held back, for up to 1 s |
| Exports of one tenant on a node | 8; one is dropped after 2 minutes idle | 429 |
| Old profiles that a node keeps for exports | 128 MiB, of which a tenant may use as much as it leaves free | That export fails |

Keys rank from `write` and `enrich`, through `resolve` and `read`, to `admin` and the cluster's admin key. Where a tenant's weaker keys have used up
its share, a stronger one still gets a quarter of what is free. The write keys of all tenants together leave an eighth of
the node's room. Requests without a key in the header share one account, and when that is full, one gives way: one that is a second
behind the least rate, or else the youngest from an address that holds more, or else the youngest that is younger than the one in need, holds over eight times as much, or comes at under a quarter of its speed. It gets 429, or loses its connection if it has not read its answer.

`/healthz`, `/readyz` and `/metrics` are never refused for want of room. A key for every tenant has a share of its own for the calls
that name no tenant. An answer that lists members, pairs or history comes in chunks when it is long. Every `GET` also takes `HEAD`.
A client may close its half of a connection and still gets its answers, but TLS's `close_notify` ends both halves.

A key in the header is checked before the body is read. Writes beyond what the cluster saves wait for their turn, and a flood's excess gets 429 without being
parsed. An urgent `unlink`, `block` or `erase` gets past that in a body of at most 64 KiB, and goes ahead of the
waiting links if that body holds none.
