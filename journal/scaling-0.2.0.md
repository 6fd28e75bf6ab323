# Scaling runs of release 0.2.0

These were in full batches, without cells. [The journal on scaling](scaling.md) says what limited them.

| Target | Result | |
|---|---|---|
| Grow, spread a tenant and rebuild a node under load, with no write waiting 5 s | Longest wait 0.2 s | Met |
| One tenant, too large for a machine, at 450,000 events/s | 428,000 with 442 million identifiers, beside 2,399 other tenants. 462,000 alone, but with only 11 million | Missed |
| 3 billion identifiers in 2,400 tenants on at most 400 cores | 3.4 billion on 338 cores | Met |
| 3 million events and 400,000 lookups a second there, for 15 minutes | 2.91 million and 389,000 | Missed |
| Within a p99 of 250 ms to acknowledge and 10 ms to look up | At 2.25 million events a second: 194 and 30 ms | Missed |
| Half the target's rate with a tenth of the machines down | 1.5 million events and 201,000 lookups a second | Met |
| 1,000 one-core machines at 70% of the per-core rate of 10 | 86%, and the checker passed through failures | Met |

## Method

The nodes are separate AMD EPYC virtual machines with 4 GiB a core and an 8 GiB data disk, with TLS for clients and between
nodes. Their traffic goes through tunnels that use the machines' own cores, often more than the node does, and a round trip
takes 1 to 2 ms. Processors differ by up to a factor of 2 between machines. Each row is one run. The two-core machines ran
builds from partway through the work on 0.2.0, and the one-core machines a nearly final one.

Load comes from [`idgraph bench`](../docs/testing.md#full-batches), in full batches: three replicas, fsync, and 2 default lookups for every 15 events.
Live traffic is 90% repeats, and is timed after up to 30 seconds of warm-up. Every run passed the sample check. With several
drivers, a p99 is that of the worst.

## Full size

169 machines of two cores, and nine drivers on machines of their own. The largest tenant has 15% of the people and the
traffic. The 24 tenants of over 3 million people were given a partition for every 1.5 million beforehand, 59 for the largest.

| Phase | Seconds | Events/s | Lookups/s | Ack p99 | Lookup p50 | Lookup p99 |
|---|---|---|---|---|---|---|
| The last four fifths of the backfill, to 3.02 billion identifiers | 1,190 | 1.87 million | 250,000 | 748 ms | 8 ms | 121 ms |
| Live, offered 3.02 million events a second | 900 | 2.91 million | 389,000 | See below | 8 ms | 70 ms |
| Live, offered 2.25 million | 90 | 2.25 million | 301,000 | 194 ms | 8 ms | 30 ms |
| Offered 1.5 million, while 17 machines lose power | 150 | 1.50 million | 201,000 | 4.6 s | 8 ms | 126 ms |

- **The largest tenant's home sets the limit.** Its leader's machine used 1.6 of its 2 cores, and the median machine 0.8. The
  drivers wait for all tenants alike, so at 3.02 million they fell up to 46 s behind their timetable, and a latency counted
  from it means little.
- **Batches have 1,000 events.** With 500, on 1,152 connections, the cluster took about 2.5 million a second.
- **The 17 machines shared no shard.** The rate dipped by a fifth for one 10-second interval, and the longest write took 13 s from when it was
  due. All their replicas had been rebuilt by the end of the phase.
- **Tables take 67 bytes** for each copy of an identifier, spread tenants included. Early in the live phase the fullest node
  had 4.6 GiB resident and 5.5 GiB on its disk.
- **After a power loss of all 169 machines,** idle and with 3.4 billion identifiers, every shard had a leader 47 s after the nodes
  started, and every node was `up` after 68 s. The positions and counts of 267 tenants, the 30 largest among them, added up as before.

```sh
common="--url URL,... --tenants 2400 --people 600000000 --batch 1000 --drivers 9 --driver $i --check sample"
./idgraph bench $common --traffic backfill --by-person --connections 24 --probes 10
./idgraph bench $common --traffic steady --round 2 --rate 335000 --seconds 900 --connections 36 --probes 100
```

## More machines

![Events a second for each one-core machine, against the number of machines](scaling-0.2.0.svg)

Every machine has one core, and runs a node and a driver with eight tenants of its own, flat out, in batches of 500. No tenant is
spread. The nodes get about a third of each core; the drivers and tunnels use most of the rest.

| Machines | Drivers | Events/s | For each core | Against 10 |
|---|---|---|---|---|
| 10 | 10 | 296,000 | 29,600 | 100% |
| 75, on release 0.1.0 | 75 | 2.19 million | 29,100 | 98% |
| 1,000 | 989 | 25.4 million | 25,400 | 86% |

A rate is the sum of the drivers' own. They began up to 30 s apart on 10 machines and 64 s apart on 1,000, which flatters both, the
larger more.

- **Forming.** All 1,000 nodes were `up`, and each of their 1,000 shards had a leader, within three minutes of their start.
- **Failures.** In a second minute at 27.9 million events a second, three machines lost power, one for good, and a fourth was paused. Three
  of the four led the homes of `idgraph check`'s tenants, and it found no violation.
- **The control leader is the limit.** When 990 drivers created 7,920 tenants within 15 s, its one core could not keep up. For over a minute
  `GET /v1/cluster` showed every node as `unknown`, and 476 drivers gave up on 503s, so their tenants were timed without a backfill. Tenants
  that existed kept serving. In a large cluster, create tenants gradually.

```sh
IDGRAPH_JAVA_OPTIONS="-XX:-UseParallelGC -XX:+UseSerialGC -Xmx500m -XX:TieredStopAtLevel=1" \
  ./idgraph bench --url OWN_URL --tenant-prefix m$i- --seed $i --tenants 8 --people 100000 --connections 4 --probes 20 \
  --check sample --traffic backfill   # then again, with --traffic steady --round 1 --seconds 60
```

## Changing shape under load

This ran on 12 cores of one machine.
Three nodes held 5 million identifiers and took 50,000 events a second for two minutes, while `idgraph check` held four
more tenants against the model. It found no violation, and the longest wait of any of the benchmark's writes was 0.2 s.

| Step | Afterwards |
|---|---|
| Three nodes join | Within 35 s each of the six has 6 replicas, 1 to 3 leaders and 172–216 MiB, from 337 MiB |
| The largest tenant gets `partitions` 4 | Within 25 s it is on four shards |
| A node is killed, with `--rebuild-after 10` | Within 35 s the other five hold all 36 replicas |

`./idgraph faults grow spread-tenants rebuild` takes the same steps under the checker alone.
