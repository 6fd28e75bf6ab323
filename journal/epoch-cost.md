# What spreading costs, and a slow machine

## Problem

Spread tenants take 45% of the events. The [duel](duel-0.6.0.md) cost 16.1 µs an event with them and 11.2 without, though its lookups differed too. At [full size](full-size.md) a spread
tenant went at the pace of its slowest machine, and its home's thread bound the backfill.

## Where it goes

Three nodes of two loops took 120,000 events a second with pipelined lookups, on four cores of a crowded Xeon that the driver shared. This is one profile of each, of `7a7fba3a`, from the 50th second to the 70th.

| µs an event of the mix | 24 spread | All whole |
|---|---|---|
| Whole tenants' rules | 1.57 | 2.86 |
| Running epochs, of which lookup entries 0.27 | 1.10 | |
| Applying write sets | 1.02 | |
| Screening, planning and answering | 0.72 | |
| Queues, receipts, proposing and delivering | 0.60 | |
| Sockets, calls and Raft | 2.14 | 1.16 |
| The log, checkpoints and the disk's threads | 1.84 | 0.89 |
| The compiler | 3.52 | 2.06 |
| All else | 5.51 | 5.26 |
| **Total** | **18.0** | **12.2** |
| Messages and syncs for 1,000 events | 33.2, 7.3 | 9.8, 2.2 |

Messages, syncs and the compiler go by the second and not by the event, so they weigh three times less at the duel's rate. On six nodes at 50,000 a second, spreading took the logs from 81 entries
a second to 215, and from 77 bytes an event to 104. It added 1,650 messages a second for questions and deliveries, and 670 for Raft.

## Fewer entries, messages and syncs

| Change | Gain |
|---|---|
| An epoch for each tick of the collectors. Nodes with few peers had two | Half the epochs there, and about 25 ms more at the median acknowledgment. Six nodes were at 96 ms already |
| A draft asks a replica on its own machine before the leader | No packet if that machine has the slice, which is half the time among six |
| **Write sets ride with their shard's next entry,** the tick's at the latest | See below |

Riding was [tried before](spread-in-real-nodes.md#when-epochs-begin) as a wait of up to 24 ms, without a gain. We tried that again, and it saved 5% of Raft's messages: a write set that misses the tick still pays for an entry.
It can now wait a whole tick, since a busy tenant runs ahead of its deliveries. A shard that holds only slices then has one entry a tick, and [its spare follows the ticks](loop-cost.md).

| Raft's messages in 50 ticks, on simulated time | One way, ms | Whole tenants alone | With spread ones | And riding |
|---|---|---|---|---|
| 12 nodes, 2 tenants of 12 slices | 0.1 to 0.2 | 4,638 | 11,983 | **6,425** |
| | 3 to 6 | 4,681 | 11,792 | **6,316** |
| 6 nodes of two loops, 24 tenants of 2 slices | 0.1 to 0.2 | 4,631 | 14,512 | 11,992 |
| | 3 to 6 | 4,623 | 14,084 | 11,154 |

The second layout has homes on every shard, whose epochs keep an entry of their own. No layout's mean wait for an acknowledgment rose.

A reader that waits at any replica has the write set proposed at once, and those of the next 100 ms too. In `EpochMessagesTest` a default lookup of a link that was just acknowledged took up to 26 ms, and
up to 79 without that. Rushed epochs, moves and write sets over 256 KiB do not ride. A follower that lacks an epoch turns a draft's question down, since hurrying it would undo the saving.

On real nodes the first and last change were timed together, **in one run.** Two clusters of three nodes shared four cores with their drivers, and each took 45,000 events a second, after 75 seconds of warm-up.

| | µs an event without the compiler, in three windows of 12 s | Compiler | Messages and syncs for 1,000 events | Ack p50, p99, ms |
|---|---|---|---|---|
| Before | 19.2, 19.0, 22.2 | 12.2 | 67.5, 15.6 | 99, 1,083 |
| After | 17.5, 16.5, 18.8 | 9.2 | 42.6, 9.7 | 113, 692 |

The cores were overbooked, so the p99 says nothing. That is 0.11 cores less, or 0.3 µs at the duel's rate. **Six nodes gain only from riding and near replicas, which we estimate at 0.1 to 0.2 µs, and did not time.**

**Epochs riding too** would leave every shard one entry a tick. Drafts then begin 16 ms before it, and always miss the epoch before. In one such pair of runs it cost 16.7 µs against 15.9, with
6.5 syncs against 7.7 and no fewer messages. The other cluster was draining a backlog, so that shows only that there is no large gain. `experiments/epochs-at-the-tick` has it.

## A slow machine

`SlowSliceTest` has nine nodes on simulated time. The leader of a slice is paused for 220 ms in every 250. Figures are the median and p99 wait for an acknowledgment, in ms. With no pause they are 66 and 117.

| | 4 slices | 16 slices |
|---|---|---|
| Drafts ask leaders, as before | 225, 437 | 226, 439 |
| A late replica is passed over for 3 s, and the leader is the last resort | 165, 325 | 190, 386 |
| And a busy tenant runs up to 12 epochs ahead of its deliveries | 123, 319 | 87, 301 |
| A late replica is only asked last | 88, 290 | 91, 286 |
| And followers hear of a write set's commit at once | 71, 151 | 90, 211 |
| The same without running ahead | 145, 271 | 151, 341 |
| **With riding, and the reply sent behind that news** | **72, 121** | **79, 197** |

The second row failed since a follower was late once too, for want of the news, and the draft then went back to the slow leader. We had blamed the mean of the answers' times, and its median changed nothing.
Letting any replica answer also [lost records](bugs/first-range-from-a-follower.md) of tenants that were being spread.

## Marks and known repeats

`EpochBenchmark` has 24 tenants of two slices on one thread, and counts the run and the apply three times. Variants ran at the same time. A *bound* leaves work out, and is not correct.

| Last three rounds | ns a spread event | Known without a question |
|---|---|---|
| As it is | 3,888, 3,714, 3,705 | 76% |
| No marks in write sets: bound | 3,033, 3,079, 3,009 | 76% |
| No lookup entries: bound | 2,855, 2,839, 2,671 | 76% |
| As it is, in a second run | 3,767, 3,714, 3,756 | 76% |
| New links are learnt for nothing: bound | 3,724, 3,719, 3,746 | 78% |

**Marks stay in the write sets.** They cost 0.23 µs on each replica. A table at the home would need a probe and a write for each repeat on each replica, and [such a cache](exact-repeats.md) costs a whole tenant 0.30.
Writing back later saves only where a link repeats within the delay, and real visits last minutes. A table on the leader alone could gain up to the bound, 0.3 µs of the mix. But `links`, sweeps, exports, snapshots and a recovery
without the home would all see low marks unless they flushed it first. Neither was built.

**New links are not learnt from the run.** We expected 87% to be known. Nearly as many links were then asked about as before, probably since each entry that is learnt pushes another out of its line of two.

## The home's thread

A backfill of one tenant on five nodes took 5.4 µs an event of its leader's loop, on the crowded cores: rules 1.75, its own slice with checkpoints 1.3, Raft and sockets 0.55, lookup entries 0.43, history 0.33, and catching up 0.17.
Only the hashes, about a tenth, need no state. So neither another thread nor hashes in the entry were built: **the thread still bounds a tenant, and only parallel rules would end that.**

Two small things were kept. With one tenant of 24 slices and four missed epochs, in five rounds side by side:

| | Before, ns an event | After |
|---|---|---|
| A catch-up filters all missed epochs at once, and does not parse their marks again | 277 to 301 | 267 to 284 |
| The lookup table splits its pages without listing them. Its share of the profile fell from 50 ns to 10 | 593 to 692 for the apply | 549 to 669 |

Most of a catch-up is for repeats of links that a missed epoch made, which the benchmark's short visits exaggerate.

## One tenant's highest rate

**The target of 450,000 events a second at a round trip of 10 ms is missed, and these changes did not raise the rate.** The builds took turns on a quiet EPYC of 32 cores. Every run was cut off after 100 seconds,
before its answers were checked.

```sh
idgraph bench --traffic steady --tenants 1 --partitions 24 --nodes 6 --round-trip 10 --connections 160 \
  --people 600000 --events 9000000 --check sample --node-option=--loops=3 --node-option=--memory=12g
```

| Thousand events a second | Backfill | Steady, while warming up | Steady, its last 10 s |
|---|---|---|---|
| `7a7fba3a` | 90, 110, 102 | 208, 186, 193 | 234, 192, 194 |
| `babb8c67` | 114, 104, 107 | 177, 173, 167 | 198, 203, 190 |

The newer build was a tenth slower while it warmed up, in all three pairs. We did not find why, and it has other changes than these. The driver, traffic and proxy are not those of [the earlier 380,000](overlapping-deliveries.md).

No thread was over half busy, and the median write waited 270 to 360 ms. So latency binds here. The busiest loop took 2.0 µs an event, which would allow 500,000 at most. We suspect the 1 MiB
window of a trunk's stream, since an epoch's entry is several times that and its confirmation queues behind the next. That was not tested.

On 16 separate machines, with a shorter round trip, a tenant of 59 slices backfilled 343,000 events a second where the full-size run had 210,000, and carried 450,000 with a p99 of 400 to 1,400 ms.
That was `7ea404e0`, with 100 million identifiers, and its gain is shared with overlapping deliveries and the planner's changes.

## Checks

`bench` now reads back the marks of up to 1,000 visits of each driver. Each must lie between the last time acknowledged and the last sent, and `FieldBenchTest` shows that it notices one that is a millisecond off.
New planted bugs cover a draft that does not wait for its epoch, a late replica that is awaited, a reader that waits for the tick, and an early delivery that vouches for those before it.
