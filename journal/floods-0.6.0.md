# 0.6.0 under floods

**Question.** Does 0.6.0 meet issue 64's table, and is it worse than 0.5.1? The release meets about half of the table. No answer was wrong in 374,264 checks.

- **It saves more than 0.5.1** of the same plain flood, in all six pairs of runs. The medians are 650,000 a second against 429,000 at 2x, and 547,000 against 387,000 at 4x. The ranges overlap a little.
- **Its lookups waited longer at 2x,** in each of the three rounds: a median p99 of 1,095 ms against 299. At 4x both take over 6 seconds.
- A flooding tenant no longer makes its neighbours give events up, but it delays them by about a second.
- **Nodes had full collections in every run,** which the issue forbids. There were fewer than in 0.5.1.

## Method

The release was measured at `b56b1e8b`, and an earlier build at `9674843e`, each on its own machine and without the AOT cache. Six nodes had two cores and 8 GiB each, on a virtual AMD EPYC of 32 cores that ran nothing else, over loopback without TLS.
The driver had the other cores. It sent open-loop field traffic for 2,400 tenants, 24 of them spread, checked each lookup's position, and read back one event of each request.

Each run starts a fresh cluster and keeps it full for 70 seconds. What it saves in the last 10 is that run's *peak*. The trials follow on the same cluster, in the order 2x, 4x, 4x writes, pause, slow node, tenant mixed, kill.
Floods and the slow node have 6 untimed and 10 timed seconds. Faults happen at 0.7 of the peak. The trials without a target were left out, so the cluster held less data than in the issue's runs of 0.5.1, and had been loaded for less time.

*Plain* senders honour `Retry-After`, and give an event up after 10 seconds. *Cooperating* ones block when 2 seconds of the peak are unanswered, join lookups, and retry a flooding tenant apart. The two kinds took turns.
Writes are *calm* once their p99 and their backlog stay under 500 ms for 3 seconds.

**The peak is unsteady.** The warm-up's load differs little between the kinds, yet it found 614,000 to 893,000 for the release, and 462,000 to 931,000 before. Every rate is a multiple of it, so each run is another load.

## The release

The host withheld at most 3 CPU-seconds in any run.

| Plain senders | Run 1 | Run 2 | Run 3 | Median | Target | Verdict |
|---|---|---|---|---|---|---|
| Peak, thousands a second | 706 | 749 | 672 | 706 | | |
| 2x: saved, of the peak | 92% | 91% | 75% | 91% | 85% | Met |
| 4x: saved | 78% | 73% | 72% | 73% | 65% | Met |
| Saved at 2x, 4x and 4x writes, thousands | 650, 554, 943 | 685, 547, 831 | 504, 481, 1,300 | 650, 547, 943 | | |
| Lookup p99 at 2x, ms | 1,095 | 2,604 | 355 | 1,095 | 100 | **Missed** |
| Lookup p99 at 4x, ms | 7,366 | 6,194 | 6,194 | 6,194 | | |
| Lookup p99 in 4x writes, ms | 178 | 26 | 34 | 34 | 25 | **Missed** |
| Writes calm after 2x, 4x and 4x writes, s | 6.5, 11.5, 11.5 | 8, 12.5, 10 | 7.5, 10.5, 12 | 7.5, 11.5, 11.5 | 5 | **Missed** |
| Tenant mixed: neighbours' events saved | All | All | All | All | 90% | Met |
| Their ack p99, s | 1.4 | 1.7 | 0.8 | 1.4 | 1 | **Missed** |
| Slow node: ack p99, s | 0.42 | 1.7 | 0.60 | 0.60 | 1 | Met |
| Slow node: lookup p99, ms | 4,017 | 774 | 921 | 921 | 100 | **Missed** |
| Writes calm after a kill, s | 13.5 | 1 | 2.5 | 2.5 | 3 | Met |
| Writes calm after a pause of 2 s | 3 | 4 | 6.5 | 4 | 5 | Met |
| Full collections after start-up, all nodes | 2 | 1 | 3 | 2 | 0 | **Missed** |

The driver's own lateness had a p99 of 53 to 75 ms at 4x and in 4x writes, so those waits may be partly its own. At 2x it was under 1 ms.

| Cooperating senders | Run 1 | Run 2 | Run 3 | Median | Target | Verdict |
|---|---|---|---|---|---|---|
| Peak, thousands a second | 893 | 614 | 683 | 683 | | |
| 2x: saved, of the peak | 97% | 144% | 96% | 97% | 100% | **Missed** |
| 4x: saved | 74% | 108% | 106% | 106% | 100% | Met |
| Saved at 2x, 4x and 4x writes, thousands | 863, 660, 1,066 | 883, 660, 942 | 653, 724, 1,218 | 863, 660, 1,066 | | |
| Lookup p99 at 2x, ms | 75 | 89 | 17 | 75 | 25 | **Missed** |
| Lookup p99 at 4x, ms | 17 | 11 | 17 | 17 | | |
| Lookup p99 in 4x writes, ms | 29 | 48 | 37 | 37 | 25 | **Missed** |
| Writes calm after 2x, 4x and 4x writes, s | 4, 3.5, 8 | 2.5, 1.5, 3 | 3, 1.5, 6.5 | 3, 1.5, 6.5 | 3 | **Missed** after 4x writes |
| Tenant mixed: neighbours' rate saved in the timed seconds, with none given up | 98% | 100% | 95% | 98% | All | **Missed** narrowly |
| Their ack p99, s | 1.2 | 0.5 | 0.8 | 0.8 | 0.5 | **Missed** |
| Slow node: ack p99, s, with none given up | 1.0 | 0.25 | 0.23 | 0.25 | 1 | Met |
| Slow node: lookup p99, ms | 75 | 97 | 8 | 75 | 100 | Met |
| Writes calm after a kill, s | 0.5 | 0 | 0 | 0 | 3 | Met |
| Writes calm after a pause of 2 s | 5 | 2.5 | 4 | 4 | 5 | Met |
| Full collections after start-up, all nodes | 4 | 2 | 1 | 2 | 0 | **Missed** |

In 4x writes the driver's lateness had a p99 of 29, 12 and 31 ms. In run 1 the slow node's cluster saved 92% of the rate, and was calm 12.5 s after it.
The driver counted 647,417 events as failed after run 1's 4x, 40,639 after run 3's pause, and under 5,000 after four other floods. We did not find out whether they had been sent.

The 13 full collections took 200 to 760 ms, and left at most 310 MB. The largest resident peak, of the five nodes that were not killed, was 3.9 GB of their 8 GiB.

### Beside 0.5.1

`d057aa4d` ran after each round, with the same warm-up and plain senders. It was offered 2 and 4 times that round's peak of 0.6.0, so each pair had the same load. It gave no wrong answer in 75,649 checks.

| 0.6.0, and then 0.5.1 | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Its own peak, thousands a second | 706; 742 | 749; 594 | 672; 749 | 706; 742 |
| Saved at 2x, thousands | 650; 511 | 685; 259 | 504; 429 | 650; 429 |
| Saved at 4x, thousands | 554; 500 | 547; 274 | 481; 387 | 547; 387 |
| Lookup p99 at 2x, ms | 1,095; 211 | 2,604; 2,388 | 355; 299 | **1,095; 299** |
| Lookup p99 at 4x, ms | 7,366; 6,755 | 6,194; 9,553 | 6,194; 7,366 | 6,194; 7,366 |
| Writes calm after 2x, s | 6.5; 8 | 8; 7.5 | 7.5; 6.5 | 7.5; 7.5 |
| Writes calm after 4x, s | 11.5; 10.5 | 12.5; 14 | 10.5; 10 | 11.5; 10.5 |
| Full collections, in all seven trials; in these two | 2; 9 | 1; 5 | 3; 7 | 2; 7 |

So the feared fall in what is saved is ruled out for plain senders, and the peak has not risen. The lookups at 2x may be a regression, though the ranges overlap.
0.5.1 was not run with cooperating senders, or in the other trials. The two measurements of 0.6.0 are from different machines, so their difference is no measured gain.

## The earlier build, at `9674843e`

It missed most of the table, and no answer was wrong in 351,869 checks. The column for 0.5.1 is the issue's: one run each on another machine, with a peak of 700,000. Against it this build seemed to save less.

### Plain senders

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

### Cooperating senders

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

Each node asks for one full collection as it starts, and the tables leave those six out. Only three of the earlier build's 15 were kept from the logs.
They were allocation failures in a full heap of 2 GB, took 227, 280 and 523 ms, and left under 280 MB. Its nodes' resident memory was not recorded.

No profile was taken in these runs, so they prove no cause of a miss. [flood-profile](flood-profile.md) has one. Without the flood of lookups, the release saved 943,000 and 1,066,000 a second at 4x, and with it 547,000 and 660,000.
The real clients, urgent writes and the order of events were not part of these runs.
