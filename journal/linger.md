# Gathering once, where writes enter the log

## Problem

With [the beat](beat.md), field traffic on 18 two-core machines cost 43 µs an event at 200,000 a second, beside Valkey's 49, and half
of all events waited over 200 ms. The beat held every message and sync of a write for up to 10 ms, so it was paid about twelve times by a
spread tenant, and a shard still wrote 100 entries a second. A longer beat saved CPU and missed the wait.

Timing the stages showed the waste. A collector's request waits for the slowest of its 24 epochs. Its 630 one-shard tenants were done in 30 ms
and then waited 200 for nothing, while each of them had been run alone, with cold tables, on three replicas.

## The idea

Wait once, and long, before an entry or an epoch is made, and do all that follows at once. The floor has no such setting.

| Who may wait | Why or why not |
|---|---|
| Every small write | A sender of one request for each tenant would need 1,400 connections |
| Any mixed batch of many parts | Gateways make those from such senders' requests too |
| **The parts of a request for 32 tenants or more** | Its sender gathers already, and waits for an epoch anyway. One bit travels with the call |

Such writes no longer count towards the beat, so a node that has only collectors has none. Followers stopped counting for it too, since they
cannot see the bit, and its threshold was halved to match.

## Each part by itself

Settings were switched every 7 or 8 seconds in running nodes, three times each, with lookups. The first window of each run still had the
compiler at work. The hosts took 3 to 10% of the machines' time, so the waits are rough, and differences under 4% of CPU mean nothing.

| At 200,000 events a second | µs an event | Ack p50, ms | Ack p99 |
|---|---|---|---|
| The beat | 44.6, 41.5, 42.8 | 371, 275, 214 | 786, 869, 320 |
| Linger 50 ms, the second follower every 100 | 42.3, 44.0, 41.1 | 144, 118, 124 | 410, 304, 289 |
| Linger 100 ms | 40.9, 37.0, 37.2 | 151, 167, 144 | 304, 371, 237 |
| and the second follower every 100 ms | 38.5, 36.8, 38.3 | 159, 175, 159 | 304, 748, 275 |
| **and every 200, with turns not aligned** | 36.3, 37.5, 35.4 | 159, 159, 151 | 262, 410, 204 |
| Linger 150 ms, the second follower every 150 | 40.1, 37.0, 34.4 | 214, 204, 204 | 711, 336, 289 |

Lingering gains 11% and takes a third off the median wait. Sparing the second follower gains about 4% more, as syncs fall from 8 to 5.6 for 1,000
events. Aligning a node's turns, so that its shards share a sync, gained nothing, since these nodes lead one shard each. In a later run 140 ms cost
the same as 100.

| At 230,000, a later build | µs an event |
|---|---|
| As chosen | 32.4, 34.7, 33.4 |
| Lingering parts do not ride on other commands' entries | 32.8, 33.3, 31.4 |
| The same, and a tenant's parts of one entry are not joined | 44.9 (overloaded), 34.0, 35.5 |
| Followers apply what is committed 400 ms late | 34.5, 32.1, 31.6 |

Joining showed nothing in its first trial (39.5, 39.4, 37.2 with it, and 38.8, 36.2, 35.3 without), and 0.6 µs of the rules' share in a pair of
profiles. It stays because it also makes fewer records of history. Riding stays because it is the simpler order.

## What failed

**Followers that apply late.** They do two thirds of the rules' work. We expected that 1.5 seconds of a tenant's events in one run would find its
objects and half of its profiles in the cache, and save 7 to 14%. It was 37.5, 33.2 and 33.1 µs against 40.1, 34.2 and 33.6, and the same when
readers could not hurry them. It would also have slowed every failover and every second try of a lookup. Not kept.

**The JVM's own inlining**, which had once gained 8% on warm nodes, cost 35.4 µs against 33.4 after three minutes of traffic, with a larger young
generation beside it. Until then the nodes were overloaded by their compilers.

**A young generation of 700 MiB.** Its pauses came every 11 seconds, but lasted 48 to 85 ms, and the first two half a second: these machines
take some 40 µs for a page's first touch. One of 64 MiB paused for 11 ms five times as often, which was 2.5 times as much in all.

**Letting write sets linger too** was not built. It would save a third of the entries. But a lookup's `at_least` is often the version of a
profile from the newest epoch, and every slice that lacks that epoch would send it the slow way.

## Wrong guesses

- That Raft's messages were most of the traffic. After the change three quarters of all messages are gateways' calls and their answers: 18 mixed
  batches and 24 spread tenants for each request.
- That rarely run code was still interpreted. After two minutes 1.3% of the samples were in the interpreter or the first compiler's code.

## The largest tenant sets the wait

A collector's p99 is that of the largest spread tenant. Its stages took about 95 ms in the queue, 24 to draft, 28 to commit
and run, and 41 to deliver. A draft had waited for the last epoch's delivery. It no longer does, which took the draft's p95 for
that tenant from 87 to 47 ms in the runs that compared the two.

| Linger at 270,000 events a second | µs an event | Ack p99, ms |
|---|---|---|
| 100 ms | 28.9, 29.1, 28.8 | 275, 390, 262 |
| 80 ms | 30.5, 29.3, 30.8 | 289, 371, 237 |
| 65 ms | 30.1, 31.4, 30.9 | 275, 371, 249 |

A shorter linger took nothing measurable off the p99, and cost 4 to 6% more CPU.

| Tried against the tail | Result |
|---|---|
| G1 in place of Serial | Pauses of 10 ms for 15 to 17, but the nodes were overloaded at 270,000. Not kept |
| Tenuring after two collections | Pauses fell from 15.5 and 24 ms to 11 and 16. Kept |
| Stopping one node for 0.7 s | The cluster caught up in 2 to 4 s. It did not when a slice of the largest tenant was on a machine that its host starved |

The spared follower skips heartbeats only after a second of steady flow, so that a lone write is as quick as before.

## What ten minutes showed

All of the above was timed in windows of seconds. The first run of ten minutes at 270,000 was fine for 100 seconds and dipped at each
checkpoint. Then the balancer moved a slice of the largest tenant, and the cluster never caught up: 258,000 events a second were taken, at 35.5 µs,
with an ack p99 of 10 s, and 6 million events were given up. Valkey, next on the same machines, cost 40.6 µs with 304 and 56 ms. The machines' CPU outside the JVM
also rose during that run, which is unexplained.

A move costs most exactly where the load is highest, so a tenant above 10,000 events a second now stays where it is, unless room or a wide home needs the move.

That guess did not cure it. One more run was broken off, to replace machines whose hosts starved them. Then three runs with the rule gave up 17%, 2.6% and 3.4% of
their events ([the figures](../docs/performance.md#18-machines)). In the first, hosts took a third of a core from two machines, and it was behind throughout.
The third kept the rate for five minutes, fell to between 140,000 and 240,000 for most of 100 seconds, and then recovered. The balancer had been moving small tenants every 30 seconds,
and the fall began within seconds of its moving a replica and two leaderships. That is a coincidence in one run, and no proof: a run with the balancer off has not been made, and is the next thing to try.
In two of the three, the warm-up at 200,000 was overloaded too, with no AOT cache.

So windows of seconds flattered the design. They showed 29 µs and a cluster that kept up, where ten minutes show 37 µs, retries included, and one that does not.
