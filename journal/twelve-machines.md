# The brief's peak on twelve machines

**The question.** Do twelve machines of 8 cores take 1.5 million events and 200,000 lookups a second, with TLS, on 500 million identifiers, and go on when one is destroyed?
One machine cannot say. Three copies of that data need over 130 GB, and the nodes alone have three times its cores. Three nodes of 8 cores saved 985,000 events a second there,
but each held every shard, so no request was split twelve ways, and nothing could be rebuilt.

**The answer is no, on these machines.** [The manual](../docs/performance.md#twelve-machines) has the ten-minute run. Each row is one run, with 2,400 whole tenants. The backfill took 5 to 6 minutes.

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
