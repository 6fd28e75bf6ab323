# Rehearsing the full-size run again

**The question,** written before the machines were taken. [The full-size run](full-size.md) missed its peak, and there is the budget to make it only once more. Since then the planner,
the driver, reads under overload and spread tenants have changed. On separate machines, whose hosts withhold cores and whose packets are dear:

1. Does the largest tenant take 225,000 events a second within the waits? When its leader's machine is destroyed, do writes resume within 2 s, with nothing given up, and catch up?
2. With the brief's mix on one cell, which rate keeps the waits, with and without `--pipeline`? Does an overload still feed itself?
3. Do the counts reconcile, and does `compare` finish?

One machine cannot say. It did not show the storm, the planner's churn or the cost of packets, and a tenant of 59 slices needs a whole cell. The smallest cluster that can is
one cell, of 16 machines, with enough drivers to send as many requests to each node as the full run's 30 did.

**The answer: it did not pass, on one target.** With the brief's mix at the full run's load, the ack p99 was about a second, not 250 ms. The waits held at half that load. All that broke the full run held:
the largest tenant took 225,000 events a second with an ack p99 of 171 ms, writes resumed 0.84 s after its leader was destroyed, a cell saved twice its share of the peak, and an overload ended when its load did.
No wrong answer and no loss was found.

## The table

16 virtual machines of 4 cores and 16 GiB, with TLS, `--memory 15g --events-kept 100000`, and 5 more for the drivers. **This is a sixth of the full size,** and each figure is one run. The hosts withheld a tenth to a seventh of the CPU, and
25 to 65% on one to five machines at a time. Traffic goes through tunnels that use the machines' own cores.

The largest tenant had 59 slices and 100 million identifiers, under a quarter of its real size, on 7ea404e0. That build is from before collectors' writes waited at the gateway and write sets rode the tick. The mix stands for one cell:
400 tenants, six of them spread, and 425 million identifiers, or 8 GB of tables on the median machine. It was backfilled on babb8c67 and run on 7c79613d.

| | Largest tenant: backfill | 225,000 events and 30,000 lookups a second | Mix: backfill | 250,000 and 33,000 |
|---|---|---|---|---|
| **It took** | 233 s for 80 million events, or **343,000 a second** | 70 s by design, all saved | 277 s for 340 million, or **1.23 million a second** | 80 s by design, all saved |
| **The limit,** counted [as before](full-size.md#the-limits) | 80 s, by one thread | 11 s of these machines, by their CPU | 72 s, by the network | 13 s, likewise |
| **Half, 90% and all machines had finished** | Together, since all wait for one home | Within a second of the offer's end | Together, since tenants grow in step | Within 2 s of it |
| **A write: typical, and the slowest 1%** | 308 and 553 ms | 82 and **171 ms** | 51 and 501 ms | 148 and **992 ms** |
| **A lookup: the same** | | 2.6 and 53 ms | | 3.5 and 19 ms |
| A bare TCP echo: the same | 2.7 and 31 ms | 2.6 and 36 ms | 2.6 and 22 ms | 2.8 and 26 ms |
| Computing | 10.1% | 8.7% | 25.0% | 9.6% |
| Sending, and of that the tunnel | 10.5%, 6.6 | 17.7%, 12.1 | 17.9%, 10.9 | 18.9%, 13.2 |
| Kernel threads | 2.4% | 3.8% | 3.3% | 0.9% |
| On disk, or idle until it answered | 3.2% | 3.8% | 7.6% | 2.8% |
| Waiting for the host to give a core | 8.6% | 9.7% | 9.0% | 14.7% |
| Idle | 66.3% | 57.7% | 37.4% | 51.0% |
| Not attributed | −1.1% | −1.4% | −0.2% | 2.1% |
| **What they waited for** | The home, whose leader's loop ran 68% of the time, at 2.0 µs an event | Work. That loop ran 31% | Not traced. No loop ran over 53% | Work, and the tick of 96 ms. No loop ran over 28% |
| **Why the last were last** | More work, in one thread | The slowest lookups were of two drivers that fell behind. The other three had a p99 of 9 to 21 ms | Nobody was | **Waiting for others:** a request meets all 48 shards, so a stall of any is a stall of all |

## Which rate keeps the waits

| Offered a second | Lookups | Ack p50, p99 | Lookup p99, and the echo's | Beside it |
|---|---|---|---|---|
| Mix, 125,000 | Single | 110, **171 ms** | 17, 18 ms | |
| Mix, 250,000 | Single | 148, 992 | 19, 26 | |
| | Single | 163, 6,652 | 5,746, 100 | Just after a restart. One driver's machine was saturated, and 204,000 events were given up. The last 40 s had 501 and 71 ms |
| | Pipelined | 148, 900 | 148, 87 | A `compare` for the first 20 s, and the same driver was late |
| | Single, `--beat 3` | 122, 1,697 | 19, 22 | 9674843e, on 15 machines. The first 70 s had a p99 of 230 and 323, and then five machines were starved at once |
| Mix, 500,000 | Pipelined | 189, 740 | 59, 56 | A `compare` throughout |
| Mix, 1,000,000 | A quarter single | 1,782, 6,034 for the steady drivers | 62, 56 | About 700,000 were saved, and 16 million given up |
| Largest tenant, 450,000 | 30,000, pipelined | 339, 945 | 40, 31 | On 15 machines. All were saved, after 20 s of refusals in the warm-up |

`--pipeline` changed nothing that these runs can show. `--beat 3` halves the tick, and calm seconds then had a p50 of 85 to 110 ms, against 135 to 145. We did not measure its cost in CPU.

**The overload did not feed itself.** A million events a second were offered for 55 s. Twenty seconds after that ended, the steady drivers were back at a p99 of 300 ms, and their lookups had kept to the echo's throughout.
It is not a clean measure of the cell's limit: the servers were 31% idle and the drivers' machines 8 to 12%, and most failed writes got no answer rather than a refusal.

## Faults

| | The largest tenant's leader is destroyed | The same in the mix, with `--beat 3` |
|---|---|---|
| Longest time without an acknowledgment for it, at the fault | **0.84 s** | **0.74 s** |
| Ack p99 in the next 10 or 20 s | 2.5 s, since requests through the dead machine wait for their timeout | 3.9 s |
| Given up | None that was due after the fault. 82,500 before it, by two saturated drivers' machines | None of 85 million |
| Rebuilt, with 60 s of `--rebuild-after` | Nine replicas after 75 s | Eight replicas after 95 s |
| Ack p99 from then on | 141 to 609 ms, by 10 s | **About 2 s for two minutes,** from the rebuild on |
| Counts | Within the bounds that the events given up allow | All 400 tenants exact in identifiers and profiles, and 41,000 events saved twice |
| `compare` | Equal, within 30 s | Equal, within 70 s. Under load it took 110 s or more |

After `kill -9` of all nodes, each with 4 to 10 GB of tables, they were ready in 16 to 31 s, and a second time in 17 to 44.

## What stands in the way

1. **Stalls of one or two seconds, in about one second in ten.** We took 642 seconds of the mix's runs, of which 63 had an ack p90 above 600 ms. Nineteen of those were beside the move of a tenant (a quarter of such seconds), 18 beside a change of
   leader (a ninth), and 26 beside neither (a sixteenth). So the planner is part of it, and the rest is not traced: a node has no timers for a request's stages. Where one shard stalls, the whole request is answered at its timeout.
2. **The tick leaves little room.** With a typical wait of 145 ms, a hiccup of 100 on any of 16 machines misses the target.
3. **A busy home's replica did not get off a starved machine.** Twice the new replica had its checkpoint in 2 s and was not promoted. After 60 and 100 s the move was called off, and on the way the home changed its leader three times, once with a pause
   of a second. We infer that it was copying the home's cold history, for which a promotion waits and `MoveWatch` allows no time. Each failure doubles that time.
4. **A cell that is 80% full keeps moving tenants.** Once a machine is emptied or lost, the others pass 85% of their room. In the last run 20 small tenants moved in five minutes.
5. **Leaders still change, about 19 times a minute** on 48 shards, which is more than the full run's 10 for as many shards. A starved leader now hands over by itself after a second and a half, and these hosts were worse. We did not sort the changes by cause.
   Twenty of them in the run at 125,000 cost nothing that showed.

The profiles have no peak. At 250,000 a second the rules are 8% of the loops, and running jobs of any kind 26%.

## What it changed

- [The planner](planner-at-rest.md#what-we-got-wrong) forgot which machines were starved whenever the control leader changed, and let two bad machines trade replicas. Both are fixed, but the second fix came after the run.
- The largest tenant's home got a shard to itself within a minute or so. Its backfill went from 210,000 to 343,000 events a second, together with all the other changes and at a smaller size.

## The driver

| Problem | Now |
|---|---|
| It closed a connection whose request it had given up, so a stall became a storm of handshakes | The connection stays for the late answer, for up to 10 s, and at most eight to a node are being opened. A request that finds none waits, on the clock |
| Thirty drivers needed 35 to 50 s to ask about each of 2,400 tenants | One call reads all counts. Twenty drivers were ready within 16 s, their JVMs' start included, for 400 tenants. We did not try 2,400 |
| The first acknowledgment after a fault was not timed | `table.py` lists the largest tenant's longest pauses |
| It cost 4.6 to 5.1 µs an event, and we want 3 | **Missed.** A small decoder replaced Netty's HTTP codec, and is 4% of the lookups' thread. One run at 225,000 events with pipelined lookups cost 3.6 µs, and writes alone 1.7. We made no alternating runs, so claim no gain |

Half of the lookups' thread is now the kernel, at a `send`, a `recv` and two wake-ups for each lookup, and the rest is flat. Only batching would cut that, and it would change when lookups are sent.

## The table for one machine

Three nodes of two cores on a busy machine, with a round trip of 10 ms and their data in memory. Each is one run.

| | Target | Result |
|---|---|---|
| A whole tenant's steady rate | 450,000 a second | 449,000 were saved with none refused, for 15 s, with an ack p99 of 471 ms. It had a million identifiers at the start, and 2,000 lookups a second |
| A replica of 25 million identifiers is rebuilt at 225,000 a second, on disks of 7 GB | None refused, and a p99 of 500 ms | [Missed narrowly](bugs/copy-bound-by-round-trips.md), after a fix: 2,250 refused, none given up, and 1.2 s |
| A restart | 15 s for 30 million | Missed: 24 and 29 s for 26 million, in two runs. Not traced |
| A growing tenant is spread once, with nothing refused | | Not measured |

## What we got wrong

- We ran four to six drivers on each machine, to send as many requests as the full run. Their compilers saturated the slower machines for a minute, and spoilt three runs. Use one on each.
- A round without `--reconcile` ends with a `compare`, which ran on into the next two rounds.
- We restarted all nodes to change their build, which also erased what they knew of starved machines.

It all took 79 core-hours.

## The second rehearsal

**The question,** written before the machines were taken. Does one cell now keep the ack p99 of 250 ms with the mix at 250,000 events and 33,000 lookups a second, and which documented settings does that need?
The stalls came from hosts that withhold cores and from the planner's answer to them, which one machine does not show. So it again takes one cell of 16 machines, with one driver on each of six more.

**The answer: it passed in one round of four, and needs no setting.** The two rounds before [a moving home's chunks were sent ahead](stalls.md) missed, each for one episode of moves. The third met both waits, but no tenant moved in it.
The fourth met them until its fault, and missed the ack p99 over its whole length. These hosts withheld 4 to 5% of the CPU, a third as much as last time, so the gain is not all the product's.

The cell had 400 tenants, six of them spread, and 425 million identifiers, or 7.6 GB of tables on the median machine. All settings were as before, with the default `--beat`. Each round is one run, with single lookups.

| Build | Timed | Ack p50, p99 | Lookup p99, and the echo's | What stalled it |
|---|---|---|---|---|
| a0420e38 | 110 s | 116, **2,063 ms** | 12, 11 ms | In one round the planner began two copies to one machine, and six moves of small tenants. The copies took 137 MB/s, about all of its link, and the p50 rose to 200 to 600 ms. Then three pauses of 2 s followed |
| a0420e38 | 100 s | 110, **393** | 10, 11 | One small tenant's move, with a pause of 1.5 s |
| 21142448d | 130 s | 100, **171** | 9, 9 | Nothing |
| 481a235ae | 54 s before the fault | 105, **163** | 10, 10 | Nothing |
| | All 230 s | 110, **477** | 16, 13 | The fault, and two changes of leaders with a p99 of 670 ms for 5 s. One small tenant moved, and did not show |

In the last round the largest tenant's leader was destroyed. Writes resumed after 0.78 s, nothing was given up, and its seven replicas were rebuilt 94 s after the fault. All 400 tenants' counts were exact, in events too,
and the replicas were found equal within 38 s.

We first read the second round's stall as ten seconds long, from a table in steps of five and a planner that hears of a move late. By the second it was one pause. It all took 38 core-hours.
