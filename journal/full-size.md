# The brief at full size: where the time goes

**The question,** written before the machines were taken. With 3 billion identifiers in 2,400 tenants and TLS, how long does the backfill take beside the least that the hardware needs, and
where does the rest go? Do the machines then take 1.5 million events and 200,000 lookups a second within the waits, and lose nothing when the largest tenant's leader is destroyed?
One machine cannot say, since three copies of that data are over 800 GB. Disk decides the size: a machine has 24 GB free, so it takes 96. A few machines first try the scripts, and about 20
rehearse the largest tenant, whose one thread should set the backfill's time.

**The answer.** The backfill took 28 minutes, 20 times the hardware's limit, because one thread orders the largest tenant. **The peak was missed:** 1.28 million events a second were saved, with an ack p99 of
10 s, and 14% were given up, while the machines were 39% idle. No wrong answer and no loss was found. The replicas' comparison did not finish.

## The table

One run of 7cfa0487, at the full size: 96 AMD EPYC virtual machines of 4 cores and 16 GiB, with TLS, three loops, `--memory 15g --events-kept 100000`, and no archive or AOT cache. The 24 largest tenants were spread,
the largest over 59 slices. No machine was chosen or replaced. The hosts are shared, and traffic goes through tunnels that use the machines' own cores, so a real network would be cheaper and steadier.

| | Backfill: 2.4 billion events, 3.0 billion identifiers | Peak: 1.5 million events and 200,000 lookups a second |
|---|---|---|
| **It took** | **1,689 s**, or 1.43 million events a second | 600 s by design, and **saved 770 of 900 million** events. It answered 199,000 lookups a second |
| **The limit** ([how it was counted](#the-limits)) | **85 s**, by the network. 353 s while one thread runs a tenant | **100 s** of these machines, by their CPU: about 9 million events a second |
| **Half, 90% and all machines had finished after** | 1,487, 1,689 and 1,689 s | 3, 12 and 12 s after the offer ended |
| **A write: typical, and the slowest 1%** | 30 and 816 ms. The largest tenant's took 433 and 900, a whole tenant's 11 to 14 and 80 to 100 | 889 ms and 10 s, where the driver gives up. The target is 250 ms |
| **A lookup: the same** | None sent | 12 ms and 10 s. The target is 10 ms, or twice the echo's |
| A bare TCP echo: the same | 2.1 and 22 ms | 3.8 and 68 ms |
| **The servers' time up to the 90%** | | |
| Computing | 8.1%, of which the loops 7.0 | 17.9%: loops 10.9, HTTP 3.4, lookups 2.3, the JVM 1.3 |
| Sending | 11.2%: tunnel 7.1, trunks 2.5, system calls 1.6 | 28.5%: tunnel 20.0, system calls 5.5, trunks 3.0 |
| Kernel threads, for both network and disk | 1.9% | 4.0% |
| On disk, or idle until it answered | 1.9%, writing 35 MB/s a machine | 1.3%, writing 29 MB/s |
| Waiting for the host to give a core | 11.0%, and 47 on the worst machine | 10.2%, and 50 on the worst |
| Idle | 64.1% | 38.8% |
| Not attributed | 1.7% | −0.8% |
| **What they waited for** | The largest tenant's home, which had 15% of the events and 61% of the requests' time. The other tenants were paced to keep in step with it | Spread tenants' homes, which refused work. The three largest had 65% of the 1.1 billion events that were sent again. No loop ran over 44% of the time, but the busiest waited another 30 to 53% for a core |
| **Why the last were last** | **More work, in one thread.** The last 17 machines held the largest tenant. Its leader's loop ran 67% of the time, at 3.2 µs an event, waited 13% for a core, and 20% for followers and slices | **Waiting for others, and a fault.** The last were the machines of the largest tenant, whose leader had been destroyed, and a cell with a storm of calls. The slowest lookups were mostly given up, by drivers that had fallen behind |

| Shorter phases | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| The nodes are ready, from their launch | 17 s | 18 s | 23 s | Not traced. The sampler asks every 5 s |
| 2,400 tenants are made, with their first 240,000 events | | | 50 s | One driver makes them, 16 at a time |
| The destroyed machine's 11 replicas are rebuilt, from the fault | 102 s | 120 s | 126 s | More work: eight had 0.7 GB each. The first 60 s are `--rebuild-after` |

A machine has finished with the last acknowledgment for any tenant of which it holds a part. The backfill's half is the drivers' doing: they offered the other tenants 1.1 million events a second for six minutes and then
1.5, and all were taken. So the run does not show how fast those could go. Shares come from `/proc`, every 5 s on every machine, by thread. What idle machines waited for is read from the drivers' side, since a node has no timers for a request's stages.

### The limits

These machines sent 125 MB/s on one connection, at a core for both ends together. A packet of 200 bytes cost both ends 280 µs. Two disks wrote 274 and 360 MB/s, and synced in 0.23 ms. Each is one measurement.
The CPU figures are the rooflines of the study of costs, which are estimates: 2.3 µs for a steady event with its lookups, and about 1 µs on each replica for a new link.

| Resource | The least that an event needs | Backfill | Peak |
|---|---|---|---|
| Network, 96 × 125 MB/s | 230 bytes of JSON, 45 of answer and two copies of 75. At the peak 55 more for lookups | **85 s** | 36 s |
| Disk, 96 × 320 MB/s | Three copies of 75 bytes of log. A new link adds 88 of checkpoint | 38 s | 7 s |
| 384 cores | 4.5 µs if new, or 2.3, and 3.3 in the tunnel. At the peak 37 more there, for a packet in and out for each lookup | 49 s | **100 s** |
| One thread, for the largest tenant's 353 million events | 1 µs | 353 s | |

The run used 63 µs of the machines' CPU for an event of the backfill, and 149 at the peak. It sent 642 and 1,040 bytes, and wrote 2,350 and 2,160 to disk.

## Each target

| Target | Result | |
|---|---|---|
| 3 billion identifiers in 2,400 tenants | 2,999,999,980, and 3.12 billion after the peak. The median node had 9.1 GB of tables, and the fullest 13.8 GB resident. The least free disk was 5.7 GB | Met |
| The peak for 15 minutes | Run for 10, to save the budget. 1.45 million a second were saved before the fault, and 0.95 in the last half minute | Missed |
| The waits | Missed before the fault too, with an ack p99 of 8.9 s. The best 20 s, at the full rate in the warm-up, had a lookup p99 of 61 ms beside the echo's 33, and an ack p50 of 293 ms | Missed |
| Writes resume within 2 s of losing the largest tenant's leader | A new leader was in office 0.7 s after the old one's last acknowledgment. But within 4 s it refused over 300,000 events a second, retries included, and refusals went on to the end. Its first acknowledgment was not timed | Missed in effect |
| No event is given up | 128 million were, 9 million of them before the fault. So were 1.1 million lookups | Missed |
| Rebuilt within 10 minutes, under load | 126 s | Met |
| Each tenant's count is exact | After the backfill, all 2,400 in identifiers and profiles. After the peak, 938. The other 1,462 had events that were given up, and lay within the bounds that those allow. 88 million events had been saved twice or unacknowledged, so only one tenant's count of events was exact | Partly shown |
| Right answers | All 119 million answers to lookups were checked, and up to 1,000 visits a driver were read back. No node counted an internal error | Met |
| The replicas are equal | `compare` had not ended after 216 s, when the budget did. No node logged a difference, but over the run 780 comparisons of a shard were given up, apparently as its leader changed | Not shown |

## The hard cases, worst first

1. **An overload feeds itself.** Three machines that held the homes of three spread tenants took 28,000 to 34,000 messages a second from peers in the first timed minute, when the median machine took 5,000. One of them
   ended at 115,000, and their neighbours followed. Their profile is calls for reads and writes (15 to 20% of a loop), timers (11%) and the stack traces of failed futures (9 to 10%, mostly from `ReadIndex` and `Waiters`).
   They were 8 to 12% idle, with only 10 to 13% stolen. One of their shards went from term 3 to 15 in three minutes, and six times some shard had no leader for 10 s. We infer that each lookup that a late replica cannot answer becomes calls to the home,
   which make it later. [A home's move began it](storms-of-calls.md), as we found later.
2. **The driver made that worse,** so these waits are not the cluster's alone. It opens a connection for each request that finds none free, and closes one that is silent for 2.25 s, as 6.7 million lookups were. Two nodes had 2,400 and 2,900
   sockets, handshakes took a fifth of a driver's lookup thread, and the drivers were 5 s late at the p99. They also probed silent nodes one by one, so well ones stayed avoided. That is fixed. Pipelined lookups need no new connections.
3. **The largest tenant does not catch up after a fault.** Its 225,000 events a second were saved in the seconds before. Afterwards it had 430 million refusals, although its home had three replicas again after 75 s.
   In a rehearsal on the build before the flow control, its leader went on running epochs while almost nothing was acknowledged: 10.6 million events were saved without an acknowledgment. Here 88 million were, over all tenants.
4. **A spread tenant goes at the pace of its slowest machine, and so does every request that holds it.** With one of twelve machines 60% stolen, a tenant of 15 slices backfilled 115,000 events a second with its home's loop 39% busy.
   Most cells have a spread tenant, so at a fifth of the peak on a quarter of the machines the ack p50 was already 420 ms. Overlapping deliveries came after this build.
5. **The planner never rests, and fills the machines that it has just emptied.** Five machines lost 25 to 47% of their time on average. Each was all but emptied, and then filled again to 9 GB. The backfill saw 408 moves of a replica
   and 1,190 new leaders, and the peak 157 and 1,236. A minute before the backfill's end the planner moved a replica of the largest home to one of the five. `Pacer` cut the writes to 5,000 a second at worst, with a p99 of 15 s, and after 63 s the move was called off.
6. **Packets cost more than the rules.** The tunnel alone took more than all computing at the peak, at 0.62 packets sent for an event. It also runs at a higher priority, which may be why loops wait for a core on a machine that is a third idle.
7. **A home's loop also holds a slice, and checkpoints it.** That was 14% of the largest home's loop in the backfill, and 29% of the third largest's at the peak, in one profile each. The rules were 35% and 9%.

What held: cells. The largest tenant's cell gave up its other tenants and grew from 14 machines to 18 while it was loaded, and no node ran out of memory or disk. History took up to 8.5 GB of a disk, where we had planned for 3.4, since its tenth is of the whole volume.

Machines mostly waited, so the next steps change how they coordinate. Bound the calls that a gateway has open to one home, and drop work whose caller has gone. Keep the planner off a starved machine and off a busy home. Then take a large tenant's new links out of the one thread, or the backfill stays over four times the limit.

## Rehearsals

| Machines | Build | Load | Result |
|---|---|---|---|
| 18 | 138b8e51 | One tenant of 59 slices, backfilled to 30 million identifiers | 160,000 to 190,000 events a second |
| | | 225,000 a second | All saved, with an ack p99 of 220 to 700 ms. After the leader was destroyed, 6.6 million were given up |
| 24 | 7cfa0487 | 2,400 tenants and 60 million identifiers, then 300,000 events and 26,000 lookups a second | All saved, and every count exact. Ack p99 1.05 s, lookup p99 51 ms, echo 27 |

Everything took 412 core-hours, of which the full run took 387. [`testing/scale`](../testing/scale/README.md) has the commands. The peak ran on 30 drivers of 4 cores, without `--pipeline`. We collected records and took profiles during it, which cost some CPU.

## The driver

| Problem | Choice | Rejected |
|---|---|---|
| A request for all tenants meets every shard | `--shape cell` | Changing `mixed`, which would change old runs on over 18 nodes |
| A backfill of half an hour must be resumable, and may have to be cut short | With `--by-person` tenants grow in step, so any prefix is a smaller population, and `--after-people` goes on from it | A file of progress for each tenant, which could not be cut short |
| The count of events includes redeliveries, and hides a small loss | `--reconcile` also counts identifiers and profiles, which retries do not change | Collecting every acknowledged position: hundreds of millions of ranges |

**Its cost misses the 3 µs that we wanted.** At 150,000 events and 20,000 lookups a second on a busy machine, 0.5.1's driver took 5.3 and 5.9 µs an event, this one 4.7 and 5.1, and with `--pipeline` 4.6 and 4.7. Those are two alternating
runs each, too few to claim the gain. Writes alone cost 1.9. A lookup costs about 20 µs, a quarter of it in `epoll` and `recv`, and much of the rest in Netty's HTTP codec. A backfill costs 0.9 to 1.9 µs an event with TLS.

## What we got wrong

- We went straight to the full rate, and so do not know which rate keeps the waits. Two shorter runs were to find that, and what `--pipeline` changes. Most drivers missed the start of both: 30 of them need 35 to 50 s to read 2,400 tenants,
  and were given 34 to 37. [Twelve machines](twelve-machines.md) had taught the same. The four that started sent 200,000 events a second, with an ack p50 of 134 ms and a p99 of 2 s, while the planner was still moving replicas.
- We expected disk or memory to stop the backfill, and neither did.
- We restarted the other tenants' drivers to raise their pace, which sent 12 million events twice. So the backfill's count of events is exact only for the largest tenant.
