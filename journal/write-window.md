# One window for writes

## The problem

Offered more than it could save, a cluster saved less than its best rate. Each key could have 16 MiB under way at each node, however slow the cluster was. That
bound shrank only when a whole request was refused, which a request for many tenants never is. On three nodes offered 400,000 events a second, 571,000
events were parsed and then refused in one short run, and the collector took a fifth of the busiest node.

A prototype of the flat write path acknowledged nothing at all. Run again under a flood, its tenants' positions kept rising while every answer was 429 or 503. It
had no bound at the gateway, so the leaders' queues, which are bounded in bytes, grew longer than the time limit. One shard's failure failed the whole request,
and the sender then repeated what the other shards had saved.

## The design

A node has one window for all writes, and `WriteWindow` gives its rules. The excess waits in `Turns`, the queue that reads already used, which replaces the
windows for each tenant. The parser's thread now uses the HTTP threads' `FairQueue`. `WriteLimits` derives the leaders' bounds from one figure.
`ReadMeter` and `WorkScheduler` stay apart: they run on simulated time, and share the loop by rests and by counted work.

## What was tried

Three nodes of two cores took a replay of field traffic from a cheap sender, while `idgraph bench` made 15,000 lookups a second and checked its own
writes. The machine was busy, the rest of the code changed between runs, and each row is one run. So only large differences mean anything.

| Rule | Saved of offered, thousands a second | Refused after parsing | Lookup p99, ms | Verdict |
|---|---|---|---|---|
| Aim at a mean of 150 ms | | | | In a queueing model one full shard shut the window: a smaller one did not lower the mean |
| 200 ms while the node's own loop is busy, else 400 | 185 to 290 of 500 | Next to none | 23 to 239 | Six nodes saved 149,000 to 223,000 of 400,000, which is about its floor. Costs that are paid each second keep a loop busy at any rate |
| 400 ms, while epochs got a sixth of a saturated loop; ZGC | 147 to 299 of 700 | 20,000 a second | 24 to 48 | The scheduler was [at fault](giants-in-steps.md) |
| 400 ms, or 250 while a twentieth take over 700; ZGC | 232 to 296 of 700 | None | 13 to 28 | Slow shards with half of the writes would shut it |
| 400 ms alone | 308 to 419 of 700 | 80,000 to 210,000 a second | 23 to 293 | One saturated home hardly moves the mean |
| 400 ms, or 5 MiB while a twentieth are very late | 234 to 355 of 700 | Up to 36,000 a second | 23 to 288 | Kept. The floor is what lets others past a slow shard |

A follower that falls behind delays no acknowledgment, but its lookups go to other nodes. So a node where several tenants' committed work has waited for 300 ms
says so in its answers to writes, and the windows shrink, to 2 MiB at the least. A node that leads nothing is not heard. On six nodes that held 500,000 events a
second, and were then to be offered 1.4 million:

| | Saved, thousands a second | Refused after parsing | Lookup p99, ms | Bodies waiting at a node |
|---|---|---|---|---|
| Without that sign | 485, from 372 to 592 | 80,000 a second | About 200 | About 30 MiB |
| With it | 511, from 381 to 582 | 40,000 a second | 81 to 131 | About 4 MiB |

Without the sign no request got 429, so the sender cannot have kept its rate. In both runs the writes' waits were back in the second four seconds after the flood.

The aim of 25 ms for lookups is missed. Under a flood the serial collector paused for 25 to 270 ms. With ZGC three nodes about met it. Nor has refusing after the parse ended.
The next step would be to turn a backed-up tenant's events away at the gateway, before they are normalised.

A stalled write first left the window after 500 ms without condition. Cold nodes on starved cores then took in 800,000 events before any answer, and
nearly all ran out of time. So the window starts small, and stalled writes may pile up only while others are quick.

New nodes that were offered 100,000 a second, about 30% of their warm rate, saved half of that for four seconds and had caught up within twelve. No request got 429, but
their homes refused 2,500 to 7,200 events. At 160,000, on a busier machine, the backlog passed the 3.5 seconds that a request may wait.

## What a refusal costs

Refusing a body of 550 KB takes 0.5 to 0.7 ms of an HTTP thread. Reading and dropping the body is two fifths of that. Closing an admin key's connection, which keeps
pipelined writes in order, and accepting the next were about 0.7 of the 2.4 µs an event that those threads took on six overloaded nodes. Neither can be made much cheaper, so refusals
are made fewer: they are paced by their bytes, and a swamped thread holds each for half of its request's time limit.

## One slow shard shut every door

On twelve machines, a tenant with 15% of the traffic was backed up behind a slow host. All tenants' events then waited 2.5 s for the window, or got 429, with CPU to spare.
A refused part holds its room for 500 ms and is timed as that slow. A collector sends it again some 13 times, so such parts soon outnumber the saved ones.
The window shrank to a size meant for the saved parts, and the refused ones filled it. The queueing model had missed this, since it never sent anything twice.
With retries, six of its eight new cases failed, at rates from 3.6 MB a second.

Stalled and refused parts now get room on top of the window. It is at most what they hold, and is earned by the other parts: 16 ms for each that they take under 250 ms.
A flood that slows every shard earns none, and nor does a cluster that refuses everything. All eight cases pass, with no 429 and under 100 ms at the door.
Giving refused parts their room back at once was not tried, since nothing would then bound the parsing of what is refused.

**Real nodes have not confirmed the gain, and a flood may cost more.** Six nodes of two cores were offered 1.1 million events and 30,000 lookups a second, in alternating turns of 7 seconds of one run.

| | Saved, thousands a second | Lookup p99, ms |
|---|---|---|
| Without the extra room | 347, 448 | 266, 119 |
| With it | 378, 309 | 504, 395 |

A run with one starved node showed nothing, since its host withheld between none and three of the twelve cores from turn to turn.
If floods do cost more, the next step is to give no extra room while the gateway's own cores are full.

## Tests

`WriteWindowsTest` went with its class. `WriteWindowTest` runs floods, cold starts, and dead, slow and full shards against a queueing model, and `TurnsTest` covers the line.
The first rules are in the history of `WriteWindow`.

The extra room has been taken out again, and is kept as a patch in `experiments/window-room`. [The comparison with Valkey](duel.md) has its last figures.

## A flood on six nodes

Each node lets in about what the cluster saves. This is one run on six nodes of two cores and two loops, which were processes of one machine, with
the serial collector and no TLS. A driver in C sent field traffic with its lookups, for seven or eight seconds a figure, and checked only their positions.

| Events offered a second | Saved | Lookups' p99, ms |
|---|---|---|
| 700,000 | 624,000 | 9.7 |
| 1,400,000, twice | 534,000 and 695,000 | 336 and 58 |
| 400,000, from two seconds after that | 400,000 | 2.3 to 3.7, by the second |

Retries come on top of what is offered, and were dropped at the flood's end. The lookups' aim of 25 ms is missed, since 187,000 a second nearly fill the lookup threads.
Nodes on busy hosts [saved about half as much](shared-questions.md#the-flood). Storms covers overload from one tenant.

One busy loop no longer shrinks the windows, and refused parts count for less. [A later entry](collapse.md) says why.
