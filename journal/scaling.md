# What limits a larger cluster

## Problem

We meant to climb from 10 machines to 100, to full size and to 1,000. For release 0.1.0 no machines could be had, so that
climb was made with processes on one busy 32-core machine. For 0.2.0 it was made on separate machines: 10 and 75 of one core,
29 and 169 of two, and last 1,000 of one. The full-size run was meant to have 200, but the rest never started. [The last section](#the-figures-of-020) has the figures.

## Bottlenecks on one machine, in 0.1.0

### Clients sent a spread tenant's requests to its busiest node

The Java client and the load driver went to the home's leader, which saves a hop for a whole tenant. For a spread one it
adds JSON parsing and two rounds of questions for each lookup to the one node that limits the tenant. Both now seek the
leader only for whole tenants. We found this by reading, and did not time the old way.

### One epoch at a time

This was the limit of one tenant, until [epochs overlapped](overlapping-epochs.md). Timers around each stage, with 9 nodes, 12 slices and live traffic, gave
these means over 150 epochs of 25,700 events:

| Stage | ms | Who works |
|---|---|---|
| Hash identifiers, build the probes | 4.1 | Home's leader |
| Wait for the probes, behind the delivery of the epoch before | 11.7 | Slices |
| Build the fetches | 5.6 | Home's leader |
| Wait for the fetches | 9.6 | Slices |
| Join the read set | 1.4 | Home's leader |
| Commit, and run the rules | 31.1 | Home's replicas |

The sum is 2,500 ns an event. The arithmetic in `epoch-rounds.md` allowed 2,200 ns of the leader's CPU, and so assumed
that the leader never waits. In a separate profile its thread was busy for about 70% of the time, with no peak: file
writes were 16% of its work, socket writes 8%, planning 15% and running the epoch 18%.

| Tried | Events/s | |
|---|---|---|
| As it was | 395,000 | |
| Reading a plan charged as a copy | 357,000 | Kept; see below |
| That, and a young generation of 256 MiB in place of 64 | 440,000 | Not kept: every node would pay 200 MiB |

These are single runs, and the same build gave 479,000 for 30 seconds and 393,000 for the next 60 as the machine's other
load changed. So none of the differences is established.

The scheduler rests a tenant whose turns overrun, and reading a plan was charged one unit for 16 bytes. A full epoch thus
counted as 29 ms of overrun, which by arithmetic holds a tenant near 440,000 events a second. We took that for the cause
of the 31 ms and were wrong: the stage was no shorter without it. The lower charge stays, since the cap would be next.

Not built: hashing the next epoch while this one commits would save at most 6%. Sending batches to the home's followers
as they arrive would take most of the entry's bytes out of the longest stage, and looks the better next step.

### Widening takes turns with writes

A tenant that was offered 450,000 events a second took only 222,000, after 393,000 in the run before. By the end it had
grown past 70% of its 16 shards and was on 23. Each megabyte of a move is an epoch of its own, alternating with the
writes, which would explain it; we did not time the move itself. Raising `partitions` before a tenant grows avoids this.

### The cost of an event hardly grows with the cluster

We looked for a cost that rises with the number of nodes. 10, 30 and 100 of them did 59,200, 59,000 and 51,800 events per
CPU-second, at 8,000 events a second each. That run also
had 100 JVMs on 32 cores, so we cannot say whether the cluster or the machine is the cause.

## Bottlenecks on separate machines, in 0.2.0

### Bytes through the home's leader

Loopback had hidden what the network costs. The first overlapping epochs gave 260,000 live events a second on real machines, and 115,000
in a backfill. The leader's thread was 47% busy, while the tunnel and kernel took another two thirds of a core to send 68 MB a second.
[Overlapping epochs](overlapping-epochs.md) has the cure.

### Epochs outlived the young generation

With 64 MiB of it the same leader spent 11% of a core collecting, and its old generation grew to 1 GB between full collections. At
256 MiB young pauses were mostly 2 to 6 ms, so `idgraph node` now takes that much. The busiest leader still has a full collection of
170 to 200 ms every minute or two in a backfill.

### A home that shares its machines

In a rehearsal at a seventh of full size, 438 million identifiers on 29 machines took their share of the load with an ack p99 of 82 ms. But the
largest tenant alone then took only 254,000 events a second, with five other replicas on each of its home's machines. A later build took
462,000 once the balancer had cleared them. Code and placement both changed, so we cannot divide the gain. At full size the clearing took
most of the backfill. That home's leader also led the control group, which cost it 2% of its thread.

### Refusals swamped the home

The full-size backfill began at 1.2 million events a second, against 1.7 million later. A profile showed the home's leader spending 15% of its thread
checking batches, most of which it then refused. Each gateway bounded a tenant's bytes in flight, which works with three gateways. With
169, none had more than one such request under way, so every retry was parsed and sent on whole.

- The driver retried a 429 every 50 ms. It now backs off to a second, as the Java client does, and we restarted it on 216 connections in
  place of 360. That is what the run used.
- The home now refuses before it checks, and a gateway that is refused stays shut for a growing time. This came too late for the run, and
  **has not been measured on many machines**.

The first live attempt, with batches of 500 on 1,152 connections, fell into the same state from its start and took about 2.5 million
events a second. We stopped it after two minutes, and ran the 15 minutes with batches of 1,000 on 324.

### One thread for the largest tenant

That run took 2.91 million of the 3.02 million offered. Running epochs was 42% of the home leader's work, and its machine had little
left. A faster machine would probably have made the target; we did not go looking for one. Several log lanes for a tenant would take the bytes
off that machine but not the rules, and were not built.

### Lookups

The median was 7 to 8 ms at every load, so a p99 of 10 was out of reach. A default lookup of a spread tenant is five round trips: to the gateway,
to the home, the home's leadership check, the index and the profile. We did not time `at_least` there, which skips the check, nor whole tenants apart.

### Every client asks the control leader

`GET /v1/cluster` lists every node and is made by the control leader. A thousand drivers asking every 5 s would have sent it 200 such calls a
second, so the driver now asks less often in a large cluster. This was found by reading. The Java client still asks every 10 s.

### A thousand clients starting at once

This one stands. On 1,000 machines, 990 drivers each asked for eight unknown tenants, created them and fetched a view, all within 15 s. The
control leader, on one core, stopped answering in time for about a minute, and 476 drivers gave up. It happened again when they came back to
create what was missing. We did not profile it: the machines could be held for only a few more minutes. By reading, each unknown tenant and each
view costs a leadership check and a reply with the catalog's changes, and a caller that times out asks again while its first call still waits.
Refusing early at the leader, and letting each node share one view among its callers, are the things to try.

The simulator's 1,000 nodes had shown nothing of it, since their CPU is free. The data path did not notice: the drivers with a backfill and those without did
25,900 and 25,500 events a second, and no node whose log we collected, 990 of them, logged a warning.

On 0.1.0, 10 one-core machines had done 30,700 events a second each, in a first run after the backfill, and 0.2.0 did 29,600. So the savings measured on
loopback do not show where the node has a third of a core and the network the most. Shared effects, which add traffic, may be why; we did not try without them.

## Wrong guesses

- That the largest tenant would need 45 minutes to load. Sent person by person, no profile travels twice, and it took 25.
- That three machines picked without checking, of 29, would share no shard. They shared two, which rightly stopped. The 17 of the full-size run were drawn
  from the shard list.
- That `idgraph check` would use `IDGRAPH_URL`. It starts a cluster of its own unless given `--url`, so one pass said nothing about the machines, and was repeated.

## Not explained

About one request in 1,100 of the backfill, and one in 3,600 of the live run, failed and was sent again, with no node down. Leaderships and replicas were
moving throughout, but we did not trace the failures to that.

## Changing shape

The longest write while a cluster grew, spread a tenant and rebuilt a node was 1.4 s in 0.1.0, on a busy machine, and 0.2 s in 0.2.0. Each is one run.

## The figures of 0.2.0

| Target | Result | |
|---|---|---|
| Grow, spread a tenant and rebuild a node under load, with no write waiting 5 s | Longest wait 0.2 s | Met |
| One tenant, too large for a machine, at 450,000 events/s | 428,000 with 442 million identifiers, beside 2,399 other tenants. 462,000 alone, but with only 11 million | Missed |
| 3 billion identifiers in 2,400 tenants on at most 400 cores | 3.4 billion on 338 cores | Met |
| 3 million events and 400,000 lookups a second there, for 15 minutes | 2.91 million and 389,000 | Missed |
| Within a p99 of 250 ms to acknowledge and 10 ms to look up | At 2.25 million events a second: 194 and 30 ms | Missed |
| Half the target's rate with a tenth of the machines down | 1.5 million events and 201,000 lookups a second | Met |
| 1,000 one-core machines at 70% of the per-core rate of 10 | 86%, and the checker passed through failures | Met |

### Method

The nodes are separate AMD EPYC virtual machines with 4 GiB a core and an 8 GiB data disk, with TLS for clients and between
nodes. Their traffic goes through tunnels that use the machines' own cores, often more than the node does, and a round trip
takes 1 to 2 ms. Processors differ by up to a factor of 2 between machines. Each row is one run. The two-core machines ran
builds from partway through the work on 0.2.0, and the one-core machines a nearly final one.

Load comes from `idgraph bench`, in full batches: three replicas, fsync, and 2 default lookups for every 15 events.
Live traffic is 90% repeats, and is timed after up to 30 seconds of warm-up. Every run passed the sample check. With several
drivers, a p99 is that of the worst.

### Full size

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

### One large tenant

| Tenant | Machines | Live events/s | Ack p99 | Lookup p99 |
|---|---|---|---|---|
| 442 million identifiers on 59 slices, in the full-size run | 169 | 428,000, its share of the total | | |
| 11 million on 58 slices, alone, flat out | 29 | 462,000 | 322 ms | 77 ms |

More nodes do not raise this, since one thread of the home's leader runs the rules for the whole tenant. It needs its machine
nearly to itself, and the balancer clears it within a few minutes. A backfill goes at about 275,000 events a second, so 442 million
identifiers take 25 minutes. Send a spread tenant's requests to other nodes than that leader, as the Java client and `bench` do.

```sh
./idgraph bench --url URL,... --traffic steady --tenants 1 --people 2000000 --partitions 58 --by-person --seconds 45 --connections 128 \
  --probes 50 --drivers 2 --driver $i --check sample
```

### More machines

![Events a second for each one-core machine, against the number of machines](scaling.svg)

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

### Changing shape under load

This ran on 12 cores of one machine.
Three nodes held 5 million identifiers and took 50,000 events a second for two minutes, while `idgraph check` held four
more tenants against the model. It found no violation, and the longest wait of any of the benchmark's writes was 0.2 s.

| Step | Afterwards |
|---|---|
| Three nodes join | Within 35 s each of the six has 6 replicas, 1 to 3 leaders and 172–216 MiB, from 337 MiB |
| The largest tenant gets `partitions` 4 | Within 25 s it is on four shards |
| A node is killed, with `--rebuild-after 10` | Within 35 s the other five hold all 36 replicas |

`./idgraph faults grow spread-tenants rebuild` takes the same steps under the checker alone.
