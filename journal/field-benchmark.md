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

## Where the release ended

[The last section](#18-machines) has the figures: 35 to 40 µs at 270,000 events a second, beside Valkey's 43 to 45, and the waits missed.
The best run of all was earlier, on quieter hosts and with the JVM's own inlining: 37.5 µs at 180,000, with an ack p99 of 209 ms and a lookup p99 of 8.1.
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

## The figures of 0.3.0

These nodes had an AOT cache.

### 18 machines

Each has two cores and 8 GiB, with TLS between nodes and a round trip of about 2 ms. Their network runs on their own cores, and about doubles
the CPU shown here. Six drivers have four cores each. Valkey is sharded by tenant and replays the same traffic. Runs alternate, and time 15 to 25 seconds
after a minute or more of traffic. The code is commit `8a4142a9`.

```sh
./idgraph bench --url URL --seconds 0
./idgraph bench --url URL --round 1 --rate 270000 --drivers 6 --driver $i --start $UNIX_SECONDS --save $i.json
./idgraph bench --merge ?.json
```

| | Events a second | CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| idgraph | 270,000 | 35, 37, 40 | 2,600, 10,000, 10,400 | 174, 1,323, 1,179 |
| Valkey | 270,000 | 43, 43, 45 | 432, 583, 477 | 28, 35, 31 |
| idgraph | 180,000 | 52, 48, 49 | 1,304, 785, 429 | 102, 40, 20 |
| Valkey, one run, not alternated | 180,000 | 54 | 194 | 23 |
| Release 0.2.0, not alternated, with `--shape tenant` | 135,000 | 88, 87, 89 | 5,600, 3,700, 4,500 | 174, 166, 176 |

At 270,000 the cluster is overloaded: events are refused and sent again, and in two of the runs 1% and 3% were given up after 10 seconds. A fourth
run did not drain within its time limit. No run of ten minutes was made. The first run also had `-XX:+UseTransparentHugePages`.

The waits depend heavily on the hosts: one build's p99 can differ two to four times between runs an hour apart.

| Lookups, at 110,000 events a second, one run each | Option | CPU, µs an event | Lookup p50, ms | Lookup p99 |
|---|---|---|---|---|
| Routed, with `at_least` | | 68 | 3.0 | 26 |
| Through the Java client | `--java-client` | 68 | 3.8 | 18 |
| Default | `--default-lookups` | 76 | 12 | 75 |
| Through any node | `--any-node` | 80 | 6.8 | 65 |

### One machine

Three nodes and the driver share 8 cores. Each column is another machine, and each figure is µs of server CPU. The code is commit `e44f9ef8`, or
`8a4142a9` for the lookups. Valkey has one primary and two replicas, and is driven as fast as it goes, which makes each request cheaper.

| For an event | Options | A | B | C |
|---|---|---|---|---|
| Field traffic | None: 50,000 a second | 46 | 30 | 30 |
| | `--rate 80000` | 36, overloaded | 29 | 27 |
| Valkey on the same | | 36 | 27 | 22 |
| A request for each tenant | `--shape tenant --rate 30000` | 82 | 54 | 54 |
| Release 0.2.0 on the same | | 118 | 87 | 58 |
| One event a request | `--shape event --rate 12000` | 186 | 144 | 155 |
| Release 0.2.0 on the same | | 330 | 293 | 194 |
| A million steady events in batches of 500, on new nodes | `--file FILE --warm LINES` | 26 | 20 | 13 |
| Valkey on the same | | 19 | 12 | 12 |
| A backfill of 870,000, likewise | The same | 38 | 26 | 22 |
| Valkey on the same | | 58 | 36 | 30 |

| For a lookup, with `--rate 0 --lookup-rate 20000` | Options | A | B | C |
|---|---|---|---|---|
| One-shard tenants | `--spread 0 --tenants 240` | 52 | 43 | 40 |
| Spread tenants | `--tenants 24` | 49 | 38 | 38 |
| Default lookups, one-shard | `--default-lookups` too | 75 | 67 | 60 |
| Default lookups, spread | The same | 76 | 72 | 57 |
| A `GET` of one Valkey server, on 64 connections | | 15 | 14 | 10 |

| Waits, in ms | A | B | C |
|---|---|---|---|
| Field traffic: ack p99, lookup p99 | 171, 15 | 47, 6.9 | 48, 6.3 |
| Valkey on the same | 83, 30 | 62, 20 | 50, 19 |
| One event a request: ack p50, and 0.2.0's | 47, 24 | 18, 15 | 20, 8.0 |
| A lone write (`--shape event --rate 20`): p50, and 0.2.0's | 5.9, 6.7 | 3.6, 3.9 | 3.6, 3.0 |

### Warm-up

New nodes cost up to twice as much for their first half minute under load, while the JIT compiler works, and may refuse events at a
rate that they later take. After a minute the compiler takes under a tenth of a core. The AOT cache has a node compile most of its code as it starts, and halves the optimising that is left to do under load.
