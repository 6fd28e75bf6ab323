# Timing field traffic

## Problem

Release 0.2.0 was tuned on full batches for 24 tenants, with lookups by the hundred, on loopback, where an event cost 5 µs.
Users interleave thousands of tenants and ask about one visitor at a time, on separate machines. There the same code cost 88 µs, and
`idgraph bench` could not show it: its senders each waited for an answer, and it read CPU time only from local processes.

## Choices

| Question | Chosen | Why not the other way |
|---|---|---|
| Threads or event loops | Two Netty loops, one for writes and one for lookups | A thread for each request in flight needs thousands under a stall. One loop for both would make lookups wait while 2,500 events are spelled |
| Traffic from a file, or made on the spot | Made from the seed, with `--dump` for other systems | Ten minutes at 270,000 events a second is 36 GB |
| The older generator's people | Simpler ones: a login and cookies, with few merges and no unlinks | Every lookup can then be judged from its visit's own acknowledgments, with no model and no knowledge of other drivers. The price is that holds and splits are not timed here |
| How drivers agree | A start time, and files of histograms that are merged afterwards | The worst of several p99s is not the p99, and a coordinator would be one more thing to run |
| CPU time | The nodes' own metrics at both ends of the window | It works on any number of machines, and 0.2.0 already had the metric |

A driver of four cores sends 45,000 events and 6,000 lookups a second with about half a core. One loop falls behind somewhere under 40,000 lookups a second.

The driver does not keep a tenant's order across requests that overlap, or hold newer events behind a `retry`. Links commute, so the
checks do not need that. A real collector that does would wait longer under overload.

## The marks to beat

18 machines of two cores and 8 GiB, with TLS between nodes and a round trip of about 2 ms, and six drivers of four cores. The systems took
turns. Valkey 9.1 has a primary and two replicas for each machine, syncs every write, reads from replicas, and replays the same events under a driver of
its own. The *floor* is a skeleton of the planned design that only moves bytes and takes cache misses, under its own driver and similar
traffic. Neither is in this repository, and their answers were not checked.

| | Events a second | Servers' CPU, µs an event | Whole machines' | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|
| 0.2.0, a request for each tenant | 135,000 | 88, 87, 89 | 179–184 | 5,591, 3,716, 4,526 | 174, 166, 176 |
| Valkey | 270,000 | 41, 41, 41 | 75 | 175, 214, 194 | 17, 18, 19 |
| The floor | 270,000 | 15, 15, 15 | 50–51 | 184, 214, 204 | 6.8, 6.8, 8.7 |
| Valkey, one run each | 135,000 and 180,000 | 57 and 50 | 109 and 94 | 79 and 130 | 14 and 18 |
| 0.2.0, one run | 70,000 | 155 | 339 | 139 | 37 |

One more run of 0.2.0 did not finish within its time limit, and was repeated after the others. Its runs were still clearing the backlog of their warm-up.
These machines' network runs on their own cores, and the waits break down once about 1.3 of the two are busy. Their hosts took about 6% of
their time, and a page's first touch cost 2 seconds a GiB.

## Against the aims

[Performance](../docs/performance.md) has the runs, and [lingering](linger.md#what-ten-minutes-showed) what the long ones showed.

| Target | Result | |
|---|---|---|
| On 18 small machines, half of Valkey's CPU at 270,000 events a second | 1.11, 0.87 and 0.88 of it over ten minutes, and overloaded. About 0.75 in windows of seconds | Missed |
| There, a p99 of 250 ms to acknowledge and 10 ms to look up | 10 s, and 63 to 248 ms | Missed |
| Those waits at twice Valkey's highest rate | Neither system kept both in the last runs. Valkey saved 329,000 a second where idgraph saved 225,000 | Missed |
| On one machine, a third of Valkey's CPU | 1.2 to 1.8 times it, and 1.0 to 1.1 at 80,000 events a second | Missed |
| Full batches on new nodes at half of Valkey's CPU, and a backfill at a third | 1.2 to 1.6 times it, and 0.72 to 0.78 | Missed |
| Over 64 connections, a lookup at 1.5 times a Valkey `GET`, and a default one at 2 times | 1.7 to 2.2 times, and 2.8 to 3.6 | Missed |
| A request for each tenant at two thirds of 0.2.0's CPU | 0.57, 0.64 and 0.43 | Met |
| One event a request at two thirds of 0.2.0's CPU | 0.55, 0.94 and 0.51 | Met in the two runs in which 0.2.0 kept up |
| Under 125 bytes for a copy of an identifier | 78 on one shard, and 107 on four | Met |
| A lone write no slower than in 0.2.0 | 0.92, 0.39 and 1.01 times its median | Met, or level |

## Before requests lingered

Commit `8a4142a9`, with an AOT cache, timed for 15 to 25 seconds.

| | Events a second | CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| idgraph | 270,000 | 35, 37, 40 | 2,600, 10,000, 10,400 | 174, 1,323, 1,179 |
| Valkey | 270,000 | 43, 43, 45 | 432, 583, 477 | 28, 35, 31 |
| idgraph | 180,000 | 52, 48, 49 | 1,304, 785, 429 | 102, 40, 20 |
| Valkey, one run, not alternated | 180,000 | 54 | 194 | 23 |
| Release 0.2.0, not alternated, with `--shape tenant` | 135,000 | 88, 87, 89 | 5,600, 3,700, 4,500 | 174, 166, 176 |

At 270,000 the cluster is overloaded: events are refused and sent again, and in two of the runs 1% and 3% were given up after 10 seconds. A fourth
run did not drain within its time limit. The first run also had `-XX:+UseTransparentHugePages`.

| Lookups, at 110,000 events a second, one run each | Option | CPU, µs an event | Lookup p50, ms | Lookup p99 |
|---|---|---|---|---|
| Routed, with `at_least` | | 68 | 3.0 | 26 |
| Through the Java client | `--java-client` | 68 | 3.8 | 18 |
| Default | `--default-lookups` | 76 | 12 | 75 |
| Through any node | `--any-node` | 80 | 6.8 | 65 |

The best run of that code was earlier, on quieter hosts and with the JVM's own inlining: 37.5 µs at 180,000, with an ack p99 of 209 ms and a lookup p99 of 8.1.
It is the only run that kept both waits, and it was not repeated.

Later runs were all worse, so an earlier commit (`71d5748`) was run again just before the last one, at 180,000. Its waits had become as bad
(700 and 46 ms), so those are the hosts'. But it cost 43 µs where the last cost 49. The shorter beat explains about 6% of that 15%. Huge pages and the AOT
cache made no difference in single runs, and the rest is unexplained.

## Requests that fail with no node down

The driver counts every answer that asks for another attempt, by kind. Four causes showed.

| Cause | How we knew | Now |
|---|---|---|
| A home that is behind refuses | Every retry in 0.2.0's runs was the 429 "sending more than can be saved": 12 at 70,000 events a second, and 4,500 to 24,000 at 135,000, with 1.4 cores busy. Later runs that named the tenant showed nearly all at the eight largest | Meant so. An event costs less, so it takes a higher rate |
| Code that is not compiled yet | In a run at 180,000, all 1.5 million refused events fell in the first 25 seconds | [Smaller, but still there](warm-up.md#again-on-field-traffic) |
| The balancer chased its own moves | 64 handovers and 7 replica moves in 45 seconds, one shard there and back within 12, and 139,000 events `unavailable` | It waits for a node that stays hot, and then rests |
| A busy loop looked like a slow disk | The disks took 0.2 ms, yet nodes handed over all their groups at once, and took them back. A sync was timed until the loop heard of it | It is timed on the disk's thread. This was new in this release |

## Wrong guesses

- **That a warm-up of three seconds was enough between rounds.** Each round is a new driver, whose cold code fell half a second behind and
  then sent a burst. A dozen runs had their waits spoiled. The rate now climbs through the first half of the warm-up.
- **That the handovers for slow disks were the whole cause of stalls at 270,000.** With them switched off, one run was clean and the next was
  not. They made an overload worse, but it starts when a large tenant's home shares two cores with the compiler and the network.
- **That 128 connections to a node were plenty.** With one event a request and acknowledgments that wait for a beat, they capped the
  rate, and the queue in the driver showed as an ack p50 of 4 seconds.
