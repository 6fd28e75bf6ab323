# The brief's peak on twelve machines

**The question.** Do twelve machines of 8 cores take 1.5 million events and 200,000 lookups a second, with TLS, on 500 million identifiers, and go on when one is destroyed?
One machine cannot say. Three copies of that data need over 130 GB, and the nodes alone have three times its cores. Three nodes of 8 cores saved 985,000 events a second there,
but each held every shard, so no request was split twelve ways, and nothing could be rebuilt.

**The answer is no, on these machines.** [A second visit](#a-second-visit) did better. Each row is one run, with 2,400 whole tenants. The backfill took 5 to 6 minutes.

| Loops a node | Drivers | Offered, thousands a second | Saved | What else was seen |
|---|---|---|---|---|
| 6 | 12 | 1,500, for 25 s | About 1,380 | The drivers were out of CPU |
| 6 | 30 | 1,500, for 20 s | About 870 | A node used 3.5 cores, and sent 12,000 messages a second to peers. A bare echo had a p99 of 120 ms, against 12 when idle |
| 2 | 20 | 1,500, for 20 s | 1,260 | The echo's p99 was 50 ms. One lookup thread was 96% busy |
| 2 | 20 | 1,000, for 300 s, with a machine destroyed after 40 | 920 | It kept up until then, and afterwards 23 million events were given up. The rebuild ended 305 s after the fault |
| 6, with trunks | 20 | 1,500, for 20 s | 890 | One host withheld two thirds of its machine's CPU. The echo's p99 was 500 to 770 ms |
| 6, with trunks | 20 | 750, for 600 s, with a machine destroyed after 130 | 727 | That machine stayed as slow. Leaders changed 826 times |

**What we got wrong.** We expected CPU to be the limit, and the first limit was packets. Each request became 72 calls of 35 events, on 72 connections, and these machines' tunnels pay for each packet.
That led to [trunks](large-machines.md). The hosts changed too much between runs to show what trunks gain here. We should have replaced the starved machine before the long run.

**What the runs show of the design.**

1. *One slow machine slows every tenant.* After the fault in the fourth row, the largest tenant's shard had only a slow follower left. Its refused parts and their retries filled every node's write window,
   so other tenants' events were given up too. [One remedy](write-window.md) has been tried, and taken out again.
2. *Nothing moves replicas off a machine that is starved,* since the balancer counts a loop's CPU time and not its wait for a core. Leadership kept returning there.
3. *A whole tenant's lookups all go to its leader's machine,* although any replica could answer those that carry `at_least`.
4. *Retries keep an overload going.* Offering more than the cluster takes leaves it saving less.

## The run of ten minutes

One run of ten minutes offered 750,000 events and 100,000 lookups a second to 2,400 whole tenants with 500 million identifiers. Each node had TLS, six loops, `--memory 29g` and `--events-kept 100000`.
Twenty drivers ran `bench --people 100000000 --timeout 1000` on machines of their own, after a backfill with `--spread 0`. After 130 seconds, a machine with a replica of the largest tenant was destroyed.

| | Result |
|---|---|
| Answers | All that were checked were right |
| Saved | 727,000 a second. About 3% were given up after 10 seconds of retries, most of them in the last two minutes |
| To acknowledge, at the median driver | A p50 of 304 ms, and a p99 of 10 s |
| To look up, likewise | A p99 of 63 ms. A bare TCP echo beside it had 74 to 114 ms |
| Rebuild | The largest replica 7 minutes after the fault, and the others within about 2 |
| Resident memory at the end | 13 to 19 GiB a node |

These were virtual machines on shared hosts, whose traffic goes through tunnels on their own cores. One host withheld two thirds of its machine's CPU throughout.

## A second visit

**The question,** written before the machines were taken. Since those runs, led shards' work goes first, [a starved machine is relieved](starved-machines.md), and large nodes have the parallel collector.
With those changes, what rate do twelve machines of 8 cores, with TLS and 500 million identifiers, hold for ten minutes within the waits (a p99 of 250 ms to acknowledge, and of 10 ms or twice a bare echo's to look up)?
The target is 1.5 million events and 200,000 lookups a second. When a machine is destroyed in that run, is nothing lost or given up, do writes resume within 2 seconds, and are its replicas rebuilt within ten minutes?
One machine still has neither the memory nor the cores, and fewer than twelve would not split a request as widely.

**The answer.** They saved 992,000 of a million events a second for ten minutes, but not within the waits. No rate has been shown to keep them for that long, and 1.5 million was not tried.
No loss was found, and writes resumed in 1.1 seconds. But 0.85% of events were given up, and the largest replica was not rebuilt until the load had ended.

### Method

The layout was that of the first run of ten minutes: six loops, `--memory 29g`, `--events-kept 100000`, 2,400 whole tenants (`--spread 0`), and twenty drivers of 4 cores with `--timeout 1000 --waits`.
The collector was the parallel one, and there was no AOT cache or archive. Each disk had 23 GiB free, about a third of what the manual asks for. No machine was chosen or replaced. It all took 106 core-hours.
Five drivers' machines also sent a bare TCP echo to every node ten times a second, timed from when it was due. Traffic went through tunnels that took over a core of each machine.

The backfill ran on f8f17020, and took 246 seconds for 400 million events and 500 million identifiers. All twelve nodes were then killed, and started on 36b86845, which all other figures are of.
They had caught up after 10 to 22 seconds, with the same counts of events and identifiers.

| Offered, thousands a second | Saved, and lookups | Ack p50 and p99, ms | Lookup p50 and p99, ms | Echo p50 and p99, ms | CPU, µs an event |
|---|---|---|---|---|---|
| 600, for 15 s | 599, 80 | 123, 171 | 2.4, 16 | 1.9, 8.7 | 23.3 |
| 1,000, for 15 s | 999, 134 | 131, 185 | 2.8, 38 | 2.0, 23 | 19.4 |
| 1,000, for 600 s, with a machine destroyed after 187.5 | 992, 134 | 149, 9,009 | 3.4, 23 | 2.7, 17 | Not known |

Each row is one run. The drivers were 2.5 to 2.8 ms late at the p99, which `bench` counts as not keeping up. The first probe overlapped the second's setting up. The probes' closing comparisons of replicas
overlapped the second probe and the long run's first 24 seconds.

### The ten minutes

The ack p99 was under 250 ms in 34 of the 60 periods of ten seconds, and throughout seconds 60 to 180. In four spells the median request that met a refusal had 366 to 370 of its 2,500 events refused.
That is the largest tenant's share, 147,000 a second, so we infer that its shard refused them, and that the other tenants' events were saved. Their answers still waited up to the timeout of a second.

| Seconds | That shard's replicas | Steal time on their machines | Given up |
|---|---|---|---|
| 30 to 60 | Three | Up to 22% on one follower. The leader's record was destroyed with it | Next to none |
| 375 to 410 | Two, and a copy under way | 12% on the leader | About 2.4 million |
| 480 to 520 | The same | Up to 13% on the leader, and 29% on the follower | About 2.6 million |
| 570 to 585 | The same | 33% on the follower | Next to none |

In all, 5,116,817 events were given up by the drivers, and no lookup. We took no profile, so the cause is not established. That shard's loop used 55% of a core in the probe.
Its replicas were writing checkpoints of about 4.5 GiB in the last three spells, and the leader's free disk fell to 1.2 GiB just before the third.

| Node | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Steal time, % | 3.7 | 5.8 | 7.8 | 3.8 | 11.3 | 3.4 | 12.4 | 7.2 | 16.2 | 6.0 | 4.2 |
| In its worst 5 s | 21 | 41 | 29 | 25 | 45 | 19 | 39 | 40 | 55 | 30 | 27 |
| Idle, % | 47 | 51 | 51 | 63 | 56 | 48 | 48 | 52 | 44 | 56 | 57 |
| Written to disk, MB/s | 163 | 84 | 64 | 65 | 68 | 84 | 67 | 140 | 66 | 65 | 87 |

A node received 44 to 68 MB/s and sent 23 to 48, and wrote up to 460 for ten seconds. Resident memory peaked at 15 to 21 GiB. The run ended with 590 million identifiers, at 76 bytes a copy.
The collector's 711 pauses had a median of 10 ms, and the longest took 40. A poll every 3 seconds saw 74 changes of leader. No survivor logged a warning or counted an internal error.

### The destroyed machine

Node 9 led the largest tenant's shard. We date the fault by its last acknowledgment, which agrees with its last echoes to within 75 ms.

| | Result |
|---|---|
| Writes resume | **1.1 s.** That is the first complete acknowledgment of a request of 2,500 events begun at least 200 ms after the fault. Requests sent to the dead machine waited out the driver's 1.25 s, and were sent again. Every attempt begun from 1.5 s on succeeded, and from 3 s on within 250 ms |
| Given up at the fault | None |
| Rebuild | All replicas but one within 90 s, of which 60 are `--rebuild-after`. **The largest took 610 s, and the load had ended after 412** |
| Answers | Every lookup was checked, up to 1,000 visits a driver were read back, and all were right. Afterwards the replicas of all 72 shards were equal |
| Counts | The cluster's count of events rose by 614.9 million, and 609.9 million were acknowledged. It counts redeliveries, and 5.0 million were sent again after `unavailable`, so this could not show a small loss |

The new replica fetched a whole checkpoint three times, ending 338, 490 and 590 seconds after the fault. The leader wrote a new one every 40 to 140 seconds, so it had probably dropped the log that the learner needed next.
The copy went to node 8, which had the most steal time. Nothing suggests that it would have caught up under load.

### What is left

1. *A large, busy shard's rebuild may not end under load.* Meanwhile the shard needs both of its replicas for every write, so either one's bad moment stops it. Look first at how long a leader keeps the log for a learner, on a disk with room.
2. *One whole tenant sets the limit,* with half of the cluster's cores idle. Spreading the largest few is the obvious next run.
3. *Leaders changed about 80 times in two minutes after the load ended,* and the control group's once, beside a comparison of replicas and the copy. We do not know why. Six simulated nodes change none after a flood (`OverloadTest.leadersStayPutOnceAFloodHasEnded`), but they have no steal time.

**What we got wrong.** Two probes never began, because twenty drivers need 40 seconds to read 2,400 tenants and were given 20. That left no time for a probe at 1.5 million, or for a second long run.
Fifteen seconds contain no checkpoint of the largest shard, so the probe chose too high a rate. And we did not fetch node 9's records just before destroying it.
