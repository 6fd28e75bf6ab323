# Where the new write and read paths stand against Valkey

**Problem.** Release 0.4.0 cost as much as sharded Valkey on six nodes of two cores, and broke down at 400,000 events a second. The aim is half of Valkey's cost there, and both waits at 700,000.
The current figures are in [the manual](../docs/performance.md#against-valkey), and each change's gain is in its own entry.

| Commit, at 400,000 a second | Saved, thousands | µs an event | Lookup p99, ms | Valkey beside it, µs |
|---|---|---|---|---|
| `4ba40f58`: flat call, rows and hints, lookup thread, first write window | 212, 149, 223 | 34, 44, 30 | 1,385, 7,353, 1,627 | 23.9, 23.3, 23.2 |
| `2a1f6259` | 316, 400, 399 | 25.4, 16.3, 15.1 | 284, 6.1, 7.3 | 24.3, 23.2, 19.9 |

**What we got wrong.** Every stage had gained when timed alone, and the whole still collapsed on six nodes. We blamed placement, since one loop was 86% busy and the average 59%.
In fact lookups that had to wait took their connections to that loop, which made more of them wait. The write window also aimed at a wait that six nodes could barely meet with empty queues.
Three nodes had not shown the cause, so measure in the target's layout early.

**What is left.** The figures are from different runs, and only roughly add up.

| Part | µs an event | Next |
|---|---|---|
| The loop | 8 | Many small costs, two thirds of them in running committed writes. It limits the rate, so use several loops in a node |
| Lookups | 4.2 | Half is the kernel's. Overlap the cache misses of one poll's lookups |
| Parsing and HTTP | 1.4 | |
| The compiler, in the second minute | 1 to 2 | Warm the code before a node serves |
| Log and checkpoints, off the loop | 0.9 | |

At 700,000 a second the cluster still collapses. Offered 1.4 million with only 30,000 lookups a second, it saved 511,000. So we suspect the lookups: each that finds its replica behind asks the home by itself,
and messages between nodes rose three to six times in the collapses that were counted. They should share one question.
They now do, and [that was not the main cause](shared-questions.md#the-flood).

## At release 0.5.0

The manual has each run's cost and waits. The systems took turns, no run was dropped, and idgraph's answers were right.

| Commit | Offered | idgraph saved, thousands | Median µs, and Valkey's | CPU-seconds withheld from idgraph's runs, and from Valkey's |
|---|---|---|---|---|
| `f8f17020`, no AOT cache | 400,000 | 400, 399, 399 | 14.8, 22.9 | 0.7, 0.7, 0.9 and 0.9, 0.5, 1.1 |
| `36b86845`, with the cache | 240,000 | 240, 240, 240 | 19.3, 27.1 | 2.5, 11.5, 1.4 and 10.2, 1.0, 2.9 |
| The same clusters, next | 700,000 | 470, 395, 340 | 28.4 at a rate not saved, 18.1 | Counted above |

At 400,000 the cost is 0.65 of Valkey's, so the aim of half is missed. The lookup p99 is under its 4 ms. At 700,000 the cluster still collapses, on a quiet host:
3.8, 4.5 and 6.3 million events and lookups failed. Valkey was 6 to 9 seconds behind after only 23 seconds of that rate, against idgraph's 80.

Three more clusters ran once each at `10870066`, with the cache and 40 seconds of warm-up, for lack of time. Their answers were right.

| Cluster | Withheld | Offered and saved, thousands | µs an event | Ack and lookup p99, ms | Drivers |
|---|---|---|---|---|---|
| Default lookups | 6.2 | 240, 240 | 31.9 | 545, 41 | On time |
| | | 400, 401 | 25.1 | 1,039, 142 | On time |
| The usual | 1.4 | 400, 399 | 18.1 | 174, 3.8 | On time |
| | | 1,400, 350 | 31.6 at a rate not saved | 13,422, 14,353 | Late |
| Three nodes of 8 cores, and four drivers on 8 | 7.1 | 1,000, 626 | 24.5 at a rate not saved | 10,997, 1,444 | Late |

The 18.1 differs from the 14.8 in its host, warm-up, cache and commit, so a regression is not ruled out. The last row does not tell whether the nodes or the drivers gave way first.

## With two loops

Sharing the questions [did little for the collapse](shared-questions.md). These runs are of `91e101ef`, which has two loops a node, and the write window's [extra room](write-window.md) that was then taken out.

| Run | CPU-seconds that the host withheld | At 400,000: saved, µs an event, ack p99 and lookup p99 in ms | At 700,000: saved | Valkey before it at 400,000: µs, ack p99, lookup p99 |
|---|---|---|---|---|
| 1 | 1,677 | 193,000, 44.6, 14,428, 2,233 | 170,000 | 24.4, 9,578, 184 |
| 2 | 240 | 399,500, 15.9, 169, 4.2 | 314,000 | 23.4, 336, 24 |
| 3 | 119 | 308,000, 31.0, 10,008, 147 | 580,000 | 23.9, 5,810, 151 |

The third run fell behind at 400,000, and then saved 580,000. So the nodes have the CPU, and what is missing is a way back once they are behind. Valkey saved everything in each run, however late.

The extra room was not the cause. These runs at 400,000 alternated:

| | Withheld | Saved, thousands | µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|
| With it | 95, 84, 1 | 403, 376, 399 | 18.7, 22.4, 16.0 | 353, 1,398, 157 | 10, 96, 4.4 |
| Without it, `9738a351` | 638, 5, 1 | 353, 399, 401 | 24.1, 16.8, 19.5 | 10,251, 192, 1,436 | 10,008, 4.5, 6.9 |

Even on a quiet host the cost is above the 14 to 15 µs of [the first runs with loops](large-machines.md). Quotas, long history, senders and faster epochs came between, and have not been compared one by one.

## With one loop

Each node has two cores of one machine and `--memory 8g`, with no TLS or AOT cache. Six drivers have its other 20 cores. After a backfill of 400,000 people and 60 seconds
of traffic, 20 seconds are timed. Sharded Valkey takes the same kind of traffic on the same cores, in turn.

| Events offered a second | | CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|
| 240,000 | idgraph | 28.9, 19.8, 19.9 | 2,982, 158, 160 | 233, 5.6, 5.2 |
| | Valkey | 30.8, 29.2, 28.8 | 711, 1,433, 71 | 43, 92, 11 |
| 400,000 | idgraph | 25.4, 16.3, 15.1 | 10,175, 232, 534 | 284, 6.1, 7.3 |
| | Valkey | 24.3, 23.2, 19.9 | 5,000, 112, 68 | 144, 13, 10 |
| 700,000 | idgraph, which saved 165,000, 189,000 and 265,000 | 53, 42, 34 | Over 10,000 | Over 10,000 |

Those runs are of commit `2a1f6259`, with one loop a node. With two, [later runs](duel.md#with-two-loops) at 400,000 were worse: 24.1, 16.8 and 19.5 µs, which is 0.82 of Valkey's, and only one kept both waits.
The host withheld much CPU in the first pair of runs at 400,000, where idgraph saved 316,000 a second, and in most runs at the other rates. In those, idgraph's drivers were late, so its
waits are partly theirs. [Default lookups](shared-questions.md#default-lookups) cost more, and miss their 10 ms at 400,000.
