# Which collector

## Problem

Young pauses took about 2% of a busy node's time, and so set the lookups' p99. Nodes of `idgraph up` also had a quarter of
production's young generation, since the launcher and `NodeJvm` each chose options. Now the launcher asks `NodeJvm`.

## On a crowded machine

The three nodes of one cluster each had another setting, at 120,000 to 130,000 events a second of field traffic. An event made 3 to 5 KB of garbage, from
hundreds of places.

| Setting | Median pause, ms | Share of the time |
|---|---|---|
| Serial, young generation of 40 MiB | 7 | 3% |
| 256 MiB | 19 to 25 | 2.0 to 2.4% |
| 768 MiB | 25 to 34 | 0.8 to 1.3% |
| The same, tenuring after one collection | 32 | 0.8% |
| Parallel, 768 MiB, two threads | 42 | 0.7% |

Against Serial beside them, the rules and the parser took 12 to 19% more CPU with ZGC, and 0 to 12% more with generational Shenandoah. Each
collector's threads took 2.5% of a core. ZGC has longer pointers, and by Linux's default no huge pages. Offered four times what it could
take, a cluster with ZGC in 1,286 MiB stalled one allocation. While a profile of 250,000 shattered, Serial paused for 120 to 205 ms: the neighbours'
lookups had a p99 of 128 ms, and 16 with ZGC.

From this we gave ZGC to all nodes of 7 GiB or more. That was a wrong guess: the crowding had made Serial's pauses about twice as long.

## On an idle machine

Six nodes of two cores and 8 GiB, at 240,000 events a second. Two figures are for the old and the new [inlining](warm-up.md). The drivers were 2.1 ms late at p99.

| | µs an event | Lookup p99, ms | Ack p99, ms |
|---|---|---|---|
| Serial, 768 MiB | 20.4, 19.7 | 3.6, 3.6 | 165, 167 |
| Generational Shenandoah, 1,286 MiB | 22.7, 21.9 | 3.6, 3.5 | 177, 171 |
| ZGC, 1,286 MiB. One run, on a machine that had just started | 27.3 | 37 | 1,373 |

Then three alternating runs at 340,000 a second. The host took CPU from some.

| | Saved, thousands a second | µs an event | Lookup p99, ms | CPU-seconds taken by the host |
|---|---|---|---|---|
| Serial, 774 MiB | 341, 340, 116 | 18.4, 17.1, 58.3 | 7.3, 6.2, 10,251 | 32, 1, 445 |
| ZGC, 1,286 MiB | 163, 332, 339 | 43.4, 25.4, 17.4 | 1,946, 71, 7.5 | 163, 7, 9 |

While it kept up, Serial paused for 11 to 21 ms every 4 seconds. In its collapse that was 100 to 130 ms, with two full collections among the six nodes.
ZGC's one good run was as cheap as Serial's, and its p99 no better. So the evidence against ZGC is weak, and none speaks for it at this size.
In each bad run the messages between nodes rose three to six times. We did not find out why.

## Choice

The heap gets what full tables leave free, a fifth of the memory less 352 MiB, so no node holds less than before.
From 7 GiB that buys a young generation large enough to keep pauses under the p99. From 12 GiB it buys ZGC a roomy heap, and short waits
in storms too. Shenandoah is missing from some JDKs, and its generational mode is new.

Huge pages and the tenuring thresholds were not timed alone. The tables already had huge pages.

## Shorter pauses

Young pauses still took 0.7% of a busy node's time, which leaves nothing of the 1% that decides a p99. The table of ages showed 7 to 11 MB surviving its first collection, and
about 5 MB each later one. That fits the log's cache of 32 MiB, though we did not trace it. Copying it four times saved almost no promotion.

The nodes of one cluster had different settings, at 120,000 events a second on three nodes of two cores. Three other clusters shared the machine. The nodes' compiler thresholds differed too.

| `MaxTenuringThreshold` | The last four pauses of three runs, ms |
|---|---|
| 4 | 40, 23, 26, 36; 23, 19, 19, 20; 23, 18, 19, 16 |
| **1** | 33, 16, 12, 13; 12, 11, 23, 10; 21, 13, 13, 10 |
| 0 | 14, 17, 15, 39; 16, 10, 18, 8; 9, 9, 15, 11 |

With 0 every request in flight is promoted, so full collections would come half as often again. They remain: by the rate of promotion, a node at full load stops for 200 to 300 ms about every five minutes.
A cache of log outside the heap would end most of them.

Most nodes also had a full collection of 260 to 350 ms in their second minute. The JVM starts one to unload code whenever 15% of the code cache has been filled since the last, and Serial can only do that with a full pause.
The compiler's share then rose from 3 to 10% of a core. `SweeperThreshold` is now 60.

A whole cluster with ZGC in 1,286 MiB had a lookup p99 of 39.9, 11.2 and 6.7 ms, beside Serial's 145, 8.6 and 6.9. The drivers had only two cores, and probably set these figures. We kept Serial.

A node with several loops gets 1 GiB of ZGC's heap and one compiler thread for each. That is reckoned from one loop's 170 MB of garbage a second, and was not timed.

The roomy heap is now touched at the start. A node's first two pauses were 324 to 348 and 63 to 255 ms, and with all these changes 110 to 115 and 51 to 83. That run had fewer people and an AOT cache, so the touching was not timed alone.

## Large nodes, and a heap that grows

Nodes with four cores and 12 GiB now get the [parallel collector](large-machines.md#what-held-three-nodes-of-eight-cores-back).

Under overload, Serial's young pauses took 300 to 800 ms while its old generation grew, and under 100 with a fixed heap.
That heap would cost an 8 GiB node's tables 774 MiB. So it is grown at the start, and shrunk once the tables need the room.
Growing it took 2 to 2.5 seconds on a crowded virtual machine.
