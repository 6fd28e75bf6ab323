# The brief at full size, on 0.6.0

**The question,** written before the machines were taken. [The first full-size run](full-size.md) gave up 14% of the peak's events, and did not recover from its fault.
With 3 billion identifiers in 2,400 tenants and TLS, does 0.6.0 take 1.5 million events and 200,000 lookups a second for 15 minutes within the waits? If not, which rate does it keep them at, and
where does the time go? When the largest tenant's leader is destroyed, do writes resume within 2 s, with nothing given up or lost? One machine cannot say, since three copies of that data are over 800 GB.
The smallest cluster that holds them has about 96 machines of 4 cores. [One cell](rehearsal.md#the-second-rehearsal) is tried first, to choose the settings.

**The answer: the cluster took the size and nearly all of the peak, and missed the waits.** It saved 99.05% of the peak's events, against 86% in the first run. Until the fault the ack p99 was 1.1 s, and even at a quarter of the rate it was 356 ms, not 250.
Writes resumed 0.94 s after the fault, and the replicas were rebuilt in 151 s. But four minutes after it **the largest tenant fell into an overload that lasted to the end,** and 12.8 million events were given up in all.
No wrong answer and no loss was found. The backfill took 31 minutes, 24 times the hardware's limit. The rehearsal had met the ack p99 in only one of its four rounds.

## The table

One run of f6eb97712's product, on **108** AMD EPYC virtual machines of 4 cores and 16 GiB, which is what the manual's rule for memory gives. They had TLS, `--memory 15g --events-kept 100000`, no archive, and otherwise the defaults. The 24 largest tenants were spread.
We replaced one server for its stolen time, in the backfill's second minute, and stopped there since the theft moved from machine to machine. **The peak's 36 drivers were the least robbed of 48 machines,** with one driver on each.
The hosts are shared, and traffic goes through tunnels that use the machines' own cores. Waits are read from histograms, and are up to 5% high.

| | Backfill: 2.4 billion events, 3.0 billion identifiers | Peak: 1.5 million events and 200,000 lookups a second |
|---|---|---|
| **It took** | **1,856 s**, or 1.29 million events a second | 900 s by design, and **saved 1,337 of 1,350 million** events |
| **The limit,** counted [as before](full-size.md#the-limits) for 108 machines | **76 s**, by the network. 353 s while one thread runs a tenant | **133 s** of these machines, by their CPU |
| **Half, 90% and all machines had finished after** | 1,035, 1,856 and 1,856 s | 1, 6 and 6 s after the offer ended |
| **A write: typical, and the slowest 1%** | 38 ms and 5.5 s | 219 ms and 1.8 s among those saved, or 9 to 10 s with those given up. Before the fault, 189 ms and 1.1 s |
| **A lookup: the same** | None sent | 4.4 and 640 ms. The median driver's p99 was 35 ms |
| A bare TCP echo: the same | Not measured | 3.8 and 100 ms |
| **The servers' time up to the 90%** | | |
| Computing | 8.2%, of which the loops 7.0 | 11.5%: loops 8.6, lookups 1.8, HTTP 0.8, the JVM 0.3 |
| Sending | 10.8%: tunnel 7.0, trunks 2.4, system calls 1.4 | 21.4%: tunnel 14.8, trunks 3.3, system calls 3.3 |
| Kernel threads, for both network and disk | 1.3% | 2.4% |
| On disk, or idle until it answered | 1.6%, writing 32 MB/s a machine | 1.6%, writing 25 MB/s |
| Waiting for the host to give a core | 7.3%, and 27 on the worst machine | 15.0%, and 63 on the worst |
| Idle | 68.4% | 47.3% |
| Not attributed | 2.4% | 0.8% |
| **What they waited for** | The homes of the three largest tenants. The second and third refused 530 million attempts and had most of the drivers' connections waiting, we infer, which held all others to 2 million events a second | Work, the tick of 96 ms, and the slowest machine in the cell. The busiest loop ran 44% of the time, and waited another 24% for a core |
| **Why the last were last** | **More work, in one thread.** The last 18 machines held the largest tenant, at 190,000 events a second. Its leader's loop ran 62% of the time, at 3.3 µs an event, and waited 23% for a core. The rules were 47% of that loop in one profile | **A slower machine, and then an overload.** The last held the largest tenant. The slowest lookups were those of six drivers with a p99 over a second. Each had lost 49 to 65% of its CPU in its worst 20 s |

The peak used 107 µs of the machines' CPU for an event, against 149 in the first run, and 43 of it in the tunnel. Shares come from `/proc`, every 5 s on every machine.

## Which rate keeps the waits

**None that we tried, on these hosts.** The shorter rounds came between the backfill and the peak, while the planner was still moving tenants.

| Events a second | Timed | Ack p50, p99 | Lookup p99, and the echo's | Stolen |
|---|---|---|---|---|
| 375,000 | 75 s | 122, 356 ms | 17, 26 ms | 13% |
| 750,000 | 120 s | 155, 945 | 5,473, 65. One of the 28 drivers was starved, and the others had 10 to 116, with an ack p99 of about 670 | 12% |
| 1,500,000 | The 592 s before the fault | 189, 1,149 | 672, 82 | 13% at first |
| [One cell](rehearsal.md#the-second-rehearsal), at 250,000 | 130 s | 100, 171 | 9, 9 | 5% |

## Each target

| Target | Result | |
|---|---|---|
| 3 billion identifiers in 2,400 tenants, with TLS | 2,999,999,980, and 3.21 billion after the peak. Then the median node had 9.1 GB of tables, the fullest 15.4 GB resident, and the least free disk was 7.1 GB | Met |
| The peak for 15 minutes, through checkpoints | The rate held for 13.5 minutes, with one dip in the rebuild. In the last 80 s it was 1.32 million a second | Missed: cause 1 |
| An ack p99 of 250 ms | 1.1 s before the fault | Missed: causes 2 and 3 |
| A lookup p99 of 10 ms, or twice the echo's | 640 ms against 200. It held for 27 of the 36 drivers, and three gave up 146,000 lookups | Missed, by starved drivers as far as we can tell |
| Writes resume within 2 s | 0.94 s between two acknowledgments for the largest tenant | Met |
| No event is given up | 69 were before the fault, and none in the 80 s after it. 208,000 were during the rebuild, and 12.6 million in the last 90 s | Missed: cause 1 |
| Rebuilt within 10 minutes, under load | Twelve replicas, after 151 s, of which 60 are `--rebuild-after` | Met |
| Each tenant's count is exact | After the backfill, all 2,400 in identifiers and profiles, and 2,397 in events. After the peak, 2,108 and 488. The other 292 had events that were given up, and lay within the bounds that those allow. 788,000 events had been saved twice or unacknowledged | Partly shown |
| Right answers | All 180 million timed lookups were checked, and up to 1,000 visits a driver were read back. No node counted an internal error | Met |
| The replicas are equal | All 343 shards were found equal within four minutes, and none differed. But we had to poll the comparison and note each shard's verdict: `bench`'s own had not ended after ten | Met, but see cause 6 |

## What stands in the way

1. **A spread tenant's overload still feeds itself, now through its home's link.** At 235 s after the fault the host took half of the new leader's CPU, and the home changed its leader. For the last 80 s the largest tenant then saved about 45,000 of its 225,000 events a second,
   and 2 million a second were refused and sent again. The next leader had only 5 to 12% stolen, but received 102 to 128 MB/s, which is all that its link carries, against 30 as a follower. Its loop ran a third of the time and waited half for a core.
   We infer that gateways forward each retry whole before the home refuses it. The driver's pause between retries begins at 50 ms. The other tenants' rate held.
2. **A request waits for the slowest machine in its cell, and the hosts always rob one.** 63 of the 108 reported `starved` at some time. The table has the share of acknowledgments that took over 250 ms, for each cell and 20 s before the fault.
   A copy is a machine that received 30 MB/s or more, so the largest home's own traffic can count as one.

   | Most stolen from a machine that led a shard | Without a copy | With one |
   |---|---|---|
   | Under 15% | 15% of acks, in 26 periods | 31%, in 15 |
   | 15 to 30% | 21%, in 70 | 48%, in 58 |
   | More | 40%, in 32 | 63%, in 23 |

3. **The planner did not rest, and a copy doubles the slow share.** It empties starved machines, ten of them wholly at one point, so the others pass 85% of their room and shed tenants. It began 155 moves of a replica and 326 of a tenant during the peak, which had 959 new leaders.
   The backfill had 1,110, 1,444 and 2,036. Copies are not paced by the waits that they cause. After the fault it also merged the largest tenant's cell with another, into one of 27 machines, and the ack p50 of the whole cluster went from 200 to 370 ms.
4. **The tick leaves no room.** Even the calmest periods above miss by far. The one cell with only two tenants, both spread, had an ack p50 of about 100 ms and 2.7% over 250. The other seven had 155 to 320, and 22 to 69%. We did not try a shorter `--beat` at this size.
5. **One thread orders a tenant,** so the backfill stays at five times even that thread's limit. All other tenants were done after 17 minutes, and most machines then idled for 14.
6. **`compare` may never end in a large cluster.** It waits until no shard is running, and a shard begins again under each new leader. Leaders changed 700 times in ten minutes without any load but the comparison, so 22 to 44 shards were always running.
   It should keep a shard's verdict.

The machines mostly waited, so the next steps change how they coordinate: refuse a busy tenant's events at the gateway, pace copies by the waits, and answer a request's tenants without waiting for its slowest shard.
Whether machines that get their cores would keep the waits is not known. The rehearsal suggests it, but it also had a sixth as many requests for each node.

## What we got wrong

- We took the rehearsal's calm round for the cell's behaviour. Its hosts withheld a third as much, and it had six drivers where the peak had 36.
- We expected twelve more machines to let the planner rest. Starved machines that stood empty used up that room.
- We began to replace the robbed machines. Two minutes later, most of the worst were others.
- We packed every machine's records once during the peak, in its fifth minute, at the lowest priority. That cost some CPU.

The run took 622 core-hours. [`testing/scale`](../testing/scale/README.md) has the commands.
