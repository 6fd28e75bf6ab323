# What an event costs on the loops

## Problem

Whole tenants with pipelined lookups cost 11.2 µs an event in [the duel](duel-0.6.0.md), against a target of 9.9. Nobody had a profile of that
build, and 800,000 events a second had not been tried.

## The profile

Figures are µs an event over all replicas, from one run each under async-profiler. *Three nodes* is 7a7fba3a on a shared Xeon, in seconds 60 to 90. *Six nodes* is
the duel's layout on an idle EPYC, for 20 seconds after only 12 of warm-up. The last column has this entry's changes, with the gateway's in a first form that always held.
Its nodes had already taken a minute of traffic, so its compiler's share is no gain.

| Thread | Stage | Three nodes, 200,000 a second | Six, 800,000 | Six, 800,000, changed | Roofline |
|---|---|---|---|---|---|
| Lookup | All | 1.20 | 1.47 | 1.42 | 0.55 |
| Parser, HTTP | All | 1.41 | 1.23 | 1.10 | 0.5 |
| Loop | Repeats, and their look-ahead | 1.33 | 1.16 | 1.25 | 0.15 |
| | New links, and theirs | 1.25 | 1.11 | 1.10 | 0.3 |
| | `RecentLinks`, `EventTimes` | 0.37 | 0.28 | 0.25 | 0.05 |
| | Tenants' jobs and results | 0.89 | 0.63 | 0.51 | 0.05 |
| | Gateway, admission, calls, Raft | 0.89 | 0.79 | 0.59 | 0.1 |
| | Sockets, wake-ups | 0.83 | 0.91 | 0.69 | 0.3 |
| Loop, disk | History | 0.80 | 0.52 | 0.48 | 0.05 |
| | Checkpoints | 0.36 | 0.16 | 0.07 | 0.1 |
| Disk | Log, syncs | 0.42 | 0.37 | 0.26 | 0.15 |
| | Chores | 0.25 | 0.11 | 0.09 | 0 |
| JVM | Collector | 0.05 | 0.04 | 0.03 | 0 |
| | Compiler | 1.10 | 1.10 | 0.54 | 0 |
| | **Total** | **11.2** | **9.9** | **8.4** | **2.3** |

In the second minute the compiler works on code that has only just begun to run: the first checkpoint, the first sifting and the first cold file.

## The tick

A trace of one loop showed where its 590 wake-ups a second came from. A collectors' tick of 96 ms has one entry for each shard, yet cost a loop 6.4 syncs and 26 writes to sockets.

| Cause | Change |
|---|---|
| Each leader proposed at its own next beat, and synced before its peers' entries came | The tick's entry goes at once, and no beat begins in a tick's first 3 ms |
| A confirmation was held until its leader had synced, and so missed its follower's beat | An append with entries is never held |
| The spare got the entry, the confirmation and the news of the commit in three lumps, each with a sync | It gets the entry with the partner, and the rest with the next tick's (`SpareBeat`) |
| Each call woke its leader, which then only held it | The gateway holds it until 16 ms before the tick (`Departures`) |
| Some twenty chores had timers of their own | They keep to a grid of 50 ms |
| The heap's watch looked 50 times a second, for 0.05 µs an event | It looks by the room that is left, down to twice a second |

In `BusyTickTest` a tick now costs a node two syncs, and a group six messages. No format changes, so all of it runs at level 2.

**On three nodes no gain in CPU is shown.** They had two cores each, which the driver shared, and took 200,000 events a second in seconds 32 to 47. The runs are in order, of 1207b359 without and with these changes.

| | Loops, µs an event | Disk threads | Wake-ups a second: a node's loops, and its disk threads | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|
| Without | 5.36 | 0.65 | 1,007; 609 | 189 | 6.5 |
| With | 5.64 | 0.66 | 907; 523 | 188 | 9.0 |
| With | 5.70 | 0.68 | 904; 529 | 193 | 7.9 |
| Without | 5.71 | 0.72 | 1,133; 613 | 897 | 9.2 |

A loop has a third as many calls there as in the duel. On six nodes at 800,000 a second, without the compiler, one run each cost 9.45 µs before, 9.3 without the gateway's holding and 8.4 with it.
The second was still working off a backlog, and the first was on another machine and an earlier commit. **So the gain of about 1 µs rests on single runs,** and the changes were not timed apart.

In four more pairs, nodes shared their cores with each other, and most took themselves for starved. Three of the four runs with the changes were still catching up, with an ack p99 of 2.3 to 2.9 s.
Without them it was 0.3 to 0.8 s. We did not find out whether the bursts at the tick make a cold node on shared cores look starved sooner.

The prices:

- A confirmation is on two disks, not three, for up to a tick. Followers apply a tick late, unless a reader hurries them.
- If the partner loses a confirmation, the spare gets it after 25 ms, where the mean was 12.
- The sharing needs wall clocks that agree within about 3 ms, and the gateway's holding within 16. Otherwise there are as many syncs as before.

**Spread tenants keep the short beat.** The first version made every busy group follow the tick. Drafts then found the near replica of a slice behind, and asked its leader, which `EpochMessagesTest` caught.
Calls with a spread tenant's part are not held either, so the default traffic gains little.

**A gateway judges its own clock.** The first rule stopped holding for a minute after three answers that took over a tick. It missed a clock that was 40 ms behind, whose calls wait only 86 ms after they leave.
Now every call that leaves just before the tick is a probe, held or not. A clock that is 16 to 40 ms ahead still passes, and adds that much to some waits.

## The rules' stage did not move

`ApplyBenchmark whole` is what one of the duel's loops runs. Builds took turns of one entry in one JVM. Figures are ns an event on one replica.

| Change | Without | With |
|---|---|---|
| The look-ahead loads the place of a link's ID in `RecentLinks` (`experiments/look-ahead-of-ids`) | 1,371; 1,197 | 1,339; 1,229 |
| And seen times are raised without words that overlap | 1,339 | 1,340 |
| And windows of 160 events, in turns of 500 µs | 1,229 | 1,168 |
| Those turns alone | 1,229 | 1,190 |
| The cache of repeats grows at one miss in 256, not 32 | 1,229 | 1,221 |

**We guessed wrong** that `raiseMarks` waited for a store that had missed the cache. The time only moved to another line. None of these stood out from the noise, and none was kept.

## Fewer loops, or fewer shards

One run each, on six nodes of two cores, without the compiler's share.

| | µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|
| 7a7fba3a at 800,000 a second: two loops, 12 shards | 9.45 | 364 | 12.1 |
| One loop, which was 68% busy, and 6 shards | 8.72 | 376 | 5.7 |
| With the tick's shared syncs at 400,000, beside each other: two loops, 6 shards | 10.33 | 254 | 7.5 |
| One loop | 10.45 | 371 | 5.4 |

`--loops 1` saves 8%, all of it in messages and syncs, which is about what the changes above seem to save with two. It would cap a backfill at one core, so the default stays.
Half as many shards look as good as one loop. That has no valid control, and needs a planner that balances loops with one or two replicas.

Six runs at 400,000 were spoilt. Two clusters ran side by side, and four cores could not carry the six drivers of each.

## 800,000 events a second

Before the changes six nodes saved all of it for 20 seconds, but missed both waits. With them, one run saved 801,000 a second with an ack p99 of 226 ms and a lookup p99 of 9.5, and every answer was right.
That is one run of 20 seconds, with almost no checkpoint in it. **Ten minutes were not run.**

The lookups' p99 is nearest its limit, probably because both loops run a tick's entries at once, and leave the lookup thread no core. The loops took 0.7 of a node's two cores, and all threads 1.2.

## What stands in the way

- **Memory.** On the EPYC, the loads of the look-ahead alone were 0.75 µs. A repeat reads a line of the cache, a generation and one or two lines of its profile, on each of three replicas.
  Checking the cell's own header in place of the generation would save one of those. That is reckoned at 0.15 µs, and needs a proof that a stale entry can never pass.
- **Fan-out.** Each loop still sends to, and answers, every other loop once a tick. One gateway for each node would halve that.
- **The history** is written, read back to spare small tenants' records, and copied into each checkpoint. Keeping busy tenants' records apart in a block would save about 0.1 µs, by the profile.
- **Bytes.** An event's 90 bytes are copied or checksummed about twenty times, at 0.03 µs each time over the three replicas.
