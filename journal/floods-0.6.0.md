# 0.6.0 under floods

**Question.** Does 0.6.0 meet issue 64's table? It misses most of it. No answer was wrong in 351,869 checks.

- A flooding tenant no longer takes its neighbours' events, and one slow node hurts much less than in 0.5.1.
- Floods of all tenants are no better. At twice the peak, plain senders had 58% of the peak saved, and lookups waited 548 ms.
- **Less may be saved than by 0.5.1.** At 2x and 4x the medians are 531,000 and 402,000 a second for plain senders, and 610,000 and 660,000 for cooperating ones.
  0.5.1's single runs come to 546,000, 441,000, 791,000 and 763,000. They are from another machine, so a regression is neither shown nor ruled out.
- **Nodes had full collections in five of six runs,** which the issue forbids.

## Method

The build is `9674843e`, before the release's last fixes, without the AOT cache. Six nodes had two cores and 8 GiB each, on a virtual AMD EPYC of 32 cores that ran nothing else, over loopback without TLS.
The driver had the other cores. It sent open-loop field traffic for 2,400 tenants, 24 of them spread, checked each lookup's position, and read back one event of each request.

Each run starts a fresh cluster and keeps it full for 70 seconds. What it saves in the last 10 is that run's *peak*. The trials follow on the same cluster, in the order 2x, 4x, 4x writes, pause, slow node, tenant mixed, kill.
Floods and the slow node have 6 untimed and 10 timed seconds. Faults happen at 0.7 of the peak. The trials without a target were left out, so the cluster held less data than in 0.5.1's runs, and had been loaded for less time.

*Plain* senders honour `Retry-After`, and give an event up after 10 seconds. *Cooperating* ones block when 2 seconds of the peak are unanswered, join lookups, and retry a flooding tenant apart. The two kinds took turns.
Writes are *calm* once their p99 and their backlog stay under 500 ms for 3 seconds. 0.5.1 was not run again: its figures are the issue's, one run each, with a peak of 700,000.

**The peak is unsteady.** The warm-up's load differs little between the kinds, yet it found 462,000 to 931,000. Every rate is a multiple of it, so the plain runs were three different loads. The highest peak came with the worst waits.

## Plain senders

| | Run 1 | Run 2 | Run 3 | Median | 0.5.1 | Target | Verdict |
|---|---|---|---|---|---|---|---|
| Peak, thousands a second | 462 | 596 | 931 | 596 | 700 | | |
| CPU-seconds that the host withheld | 22 | 12 | 1 | | | | |
| 2x: saved, of the peak | 115% | 54% | 58% | 58% | 78% | 85% | **Missed** |
| 4x: saved | 82% | 67% | 62% | 67% | 63% | 65% | Met |
| Saved at 2x, 4x and 4x writes, thousands | 531, 378, 665 | 319, 402, 874 | 538, 573, 1,011 | 531, 402, 874 | | | |
| Lookup p99 at 2x, ms | 81 | 548 | 2,008 | 548 | 387 | 100 | **Missed** |
| Lookup p99 at 4x, ms | 4,380 | 7,366 | 8,033 | 7,366 | | | |
| Lookup p99 in 4x writes, ms | 24 | 44 | 48 | 44 | 211 | 25 | **Missed** |
| Writes calm after 2x, 4x and 4x writes, s | 8, 7.5, 6.5 | 6, 11, 8.5 | 8.5, 11, 13 | 8, 11, 8.5 | 7.5 to 10.5 | 5 | **Missed** |
| Tenant mixed: neighbours' events saved | All | All | All | All | 31% | 90% | Met |
| Their ack p99, s | 0.6 | 1.2 | 2.8 | 1.2 | 10.4 | 1 | **Missed** |
| Slow node: ack p99, s | 0.19 | 0.25 | 4.8 | 0.25 | 0.8 | 1 | Met |
| Slow node: lookup p99, ms | 7 | 34 | 2,604 | 34 | 2,200 | 100 | Met |
| Writes calm after a kill, s | 5 | 0 | 17.5 | 5 | 2.5 | 3 | **Missed** |
| Writes calm after a pause of 2 s | 3 | 4.5 | 5.5 | 4.5 | 5 | 5 | Met |
| Full collections after start-up, all nodes | 0 | 1 | 10 | 1 | | 0 | **Missed** |

In run 3, writes were not calm within 25 seconds of the slow node's recovery. In 4x writes the driver's own lateness had a p99 of 26, 53 and 81 ms, and at 4x of 75, 26 and 63, so the waits there may be partly its own.

## Cooperating senders

| | Run 1 | Run 2 | Run 3 | Median | 0.5.1 | Target | Verdict |
|---|---|---|---|---|---|---|---|
| Peak, thousands a second | 707 | 635 | 716 | 707 | 700 | | |
| CPU-seconds that the host withheld | 9 | 16 | 0 | | | | |
| 2x: saved, of the peak | 82% | 96% | 160% | 96% | 113% | 100% | **Missed** |
| 4x: saved | 93% | 79% | 95% | 93% | 109% | 100% | **Missed** |
| Saved at 2x, 4x and 4x writes, thousands | 577, 660, 917 | 610, 499, 913 | 1,148, 677, 931 | 610, 660, 917 | | | |
| Lookup p99 at 2x, ms | 17 | 22 | 34 | 22 | 326 | 25 | Met |
| Lookup p99 at 4x, ms | 48 | 20 | 12 | 20 | | | |
| Lookup p99 in 4x writes, ms | 29 | 44 | 31 | 31 | 126 | 25 | **Missed** |
| Writes calm after 2x, 4x and 4x writes, s | 2, 10, 5 | 3, 2.5, 12 | 2.5, 2.5, 5 | 2.5, 2.5, 5 | 1 to 3.5 | 3 | **Missed** after 4x writes |
| Tenant mixed: neighbours' events saved | All | All | All | All | All | All | Met |
| Their ack p99, s | 3.4 | 0.5 | 0.7 | 0.7 | 8.8 | 0.5 | **Missed** |
| Slow node: ack p99, s, with none given up | 0.30 | 0.42 | 0.30 | 0.30 | 6.8 | 1 | Met |
| Slow node: lookup p99, ms | 178 | 149 | 126 | 149 | 140 | 100 | **Missed** |
| Writes calm after a kill, s | 0.5 | 0 | 0 | 0 | 3 | 3 | Met |
| Writes calm after a pause of 2 s | 2.5 | 2.5 | 3 | 2.5 | 3.5 | 5 | Met |
| Full collections after start-up, all nodes | 1 | 1 | 2 | 1 | | 0 | **Missed** |

In 4x writes the driver's own lateness had a p99 of 20, 16 and 17 ms.

## What these runs do not say

*All* of the neighbours' events means that none was given up, and that at least 99% of their rate was saved in the timed seconds.

Each node asks for one full collection as it starts, and the tables leave those six out. Only three of the other 15 were kept from the logs.
They were allocation failures in a full heap of 2 GB, took 227, 280 and 523 ms, and left under 280 MB. The nodes' resident memory was not recorded.

No profile was taken, so no cause of a miss is proved. One lead: without the flood of lookups, 4x saved 874,000 and 917,000 a second, and with it 402,000 and 660,000.
The next measurement should run 0.5.1 and 0.6.0 in turns at one fixed peak. The real clients, urgent writes and the order of events were not part of this one.
