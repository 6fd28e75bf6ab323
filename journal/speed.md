# Events per CPU-second

## Problem

The target is twice Valkey's events per server CPU-second, on the same file and with the same durability. The first side
by side on a quiet machine gave Valkey 115,000 steady and 27,000 on a backfill. idgraph had 112,000 and about 85,000 once
warm (the latter with the first changes below). So the backfill was safe, and steady traffic needed its cost halved.

Unless marked *quiet*, the figures here come from a 32-core virtual machine at a load of 30 to 50. Variants ran at the same
time, so that they met the same noise. A difference under 5% there means nothing.

## Where the time went in 0.1.0

async-profiler over all three nodes, steady traffic, 20 million identifiers, 16 connections:

| Part | Share |
|---|---|
| The rules, on three replicas | 36%: waiting for memory 16, new links 10, repeats 9 |
| Kernel: log writes and syncs | 10% |
| Kernel: sockets, epoll and waking threads | 12% |
| Parsing and answering events | 10% |
| Lookups | 8% |
| HTTP, Raft and calls, for each request | 13% |
| Checkpoints and the kept log | 8% |
| JIT compiler and collector | 3% |

No method but the prefetching load has 5%. With 4 connections the rules fall to 21%, because each sync, message and
wake-up serves fewer events. In a node's first minute the compiler takes another 15 to 30%.

## Tried

| Option | Result | Kept |
|---|---|---|
| Keep a busy log's syncs apart (quiet, 4 connections) | 0 ms: 112k per CPU-s at 306k events/s. 4 ms: 140k at 292k. 10 ms: 146k at 165k | 4 ms then; 2 ms since syncs became cheaper |
| Less inlining: `FreqInlineSize` and `InlineSmallCode` | Compiler time of three nodes: 50 s by default, 29 s at 120 and 1000, 21 s at 70 and 500. The last made the code 9% slower | 120 and 1000 |
| Only the first compiler | 2 s of compiling, but the code costs 75% more | No |
| No uncommon traps; fewer loop passes | 26 s and 22 s of compiling, code 6 to 9% slower | No |
| Huge pages for the heap, and no leak detection in Netty | 80k to 84k together, within the noise | Yes, being free |
| Young generation of 16 MB or 6 MB, to stay in cache | 81k and 75k against 85k at 64 MB. Only the collector's time changed | No |
| A larger first metaspace | Removes one full collection of 96 ms under the first load | Yes |
| `sun.misc.Unsafe` for table access | 87k against 84k, and the same compiler time | No |
| HTTP on the protocol thread | 6% less CPU in those threads | No: a flood of large bodies would hold up heartbeats |
| Parse each event once for the look-ahead and the rules | The second parse was 1.3 to 2.1% of the profile | Yes |
| Answer an epoch's small questions from a replica on the home's node | Saves up to six calls an epoch. Not timed alone | Yes |
| While readers crowd, one leadership check a millisecond | At 12,000 single lookups a second: 174 µs each against 188, and the median waits 0.4 ms longer | Yes |
| Count a tenant's memory only after it changes | The count was 4.4% of the profile with 2,400 tenants | Yes |

A write and `fdatasync` of 28 KB, in a C loop, in µs of CPU:

| | Appending | After `fallocate` | Over written blocks |
|---|---|---|---|
| Through the page cache | 121 | 115 | 70 |
| `O_DIRECT` | 81 | 72 | 39 |

Once syncs were spaced out, the best of these was worth about 5% of the total. It needs segments filled with zeros first,
and a second path for file systems without direct I/O, so 0.1.0 did without it. It has been [built since](messages-and-syncs.md).

## The rules

0.1.0 reached only 1.2 to 1.4 times Valkey on steady traffic. The largest step after it was to run the rules on one replica,
which has [a page of its own](shared-effects.md). Before that they were tuned. Each variant ran the benchmark file in a JVM that
shared one core with the old code, three pairs at once, which repeats to about 3%.

| Option, each on top of the last | Steady | Backfill | Kept |
|---|---|---|---|
| One word of tags for a group; 64 probes in one call; identifiers compared a word at a time | 0.90 | 0.93 | Yes |
| Hash each identifier once; grow a segment without a list in between; no repeat check if the ends are in two profiles | 0.88 | 0.86 | Yes |
| Look 32 events ahead, not 64 | 0.90 | 0.88 | No |

Those runs let a table grow by 43% at a time. That failed the tables' test of bytes an entry, so it is a third.
The hope had been for 0.7, but waiting for memory was only a tenth of the rules, and no other part was larger.

`sun.misc.Unsafe` was tried again on the rules alone. Warm code was no faster. The compiler's time fell from 2.4 and 2.6 s
to 1.9 and 1.5 s, once in a node's life, which does not pay for an API that is being removed.

A batch of lookups took 3 µs for each, in rounds of questions that a whole tenant does not need and in a JSON tree.
Reading the tables directly, and parsing and writing bytes, took their share of the profile from 7.2% to 3.1%.

## Latency

**The lookup p99 of 33 to 50 ms in a file's replay was the load driver's.** It holds the file and every answer on its heap.
With its collector logged, a pause of 128 ms fell in the pass whose p99 was 103 ms, and passes without one had 7 to 14. A pass
has only 900 single lookups, timed from when they were due. The baselines' driver collects before it starts timing, and
now this one does. In three quiet runs the fifth pass went from 39 to 268 ms to between 4.8 and 5.7.

**A faster node missed the goal for acknowledgments.** On two cores the peak rose to 638,000 events a second, and at 70% of
that the p99 was 405 ms. A checkpoint was meant to take a third of the loop, but its writes were not counted and its rests
were rounded down. With a true fifth, a like run on a busy machine went from 159 ms to 16 and 27. On the
quiet one it was 175 ms, at 70% of a peak of 705,000.

## Not built

- **`Slice.scanForReplay` for checkpoints.** Replay does reach the same state. But such a checkpoint holds marks from
  after its position, and a replica may serve `explain` and `links` while it still has that log to run. It would show
  times from beyond `as_of`.
- **Fewer copies of a batch.** It is copied about a dozen times on its way to three logs. All the copies together were
  about 2% of the profile.
- **The JDK's AOT cache.** In JDK 25 it holds classes and profiles, not compiled code, and needs a training run in each build.

## Restart

Three nodes with 20 million identifiers, killed just after their backfill, took 40 to 52 s to serve again. The guess was
slow loading of checkpoints. Loading 725 MB of them was 7% of the time, and running the rules over 625 MB of log was 70%.
Checkpoints were due by the log's size, and a backfill's log is about three times as slow to replay as live traffic's. Now
the rules' own count of work also brings one on. Checkpointing more often for everyone would have cost steady traffic
over 1 µs an event, by estimate. The same restart then took 22 s, and 27 s of CPU a node against 45, on a less busy machine.
The backfill itself went from 69k to 64k events per CPU-second.

## Outcome

The manual of that release has the final figures. Steady traffic is at about twice Valkey, and which side of that
it falls on depends on the run: over eight runs of the tuned code it was above in four. A backfill is well above its target
and short of the 5 times hoped for. Four shards stay just under Valkey. In a profile of the fifth pass the kernel had 21%, the
compiler 15%, the leader's rules 15%, the followers' copying 7% and scanning JSON 8%.

The quiet runs before the final ones, in thousand events per CPU-second:

| | 0.1.0 | `3d80446` |
|---|---|---|
| Steady: Valkey | 74, 88, 102 | 71, 104 |
| Steady: warmed | 99, 126, 123 | 160, 186 |
| Steady: cold | 47, 50, 52 | 68, 80 |
| Four shards: warmed | 51, 68, 64 | 73, 78 |
| Four shards: cold | 30, 32, 34 | 33, 42 |
| Backfill: Valkey | 26, 31, 41 | 30, 36 |
| Backfill: warmed | 67, 67, 71 | 84, 118 |
| Backfill: cold | 34, 36, 37 | 46, 48 |

The 0.1.0 column had two rehearsals, not four, for the backfill and four shards. [Messages and syncs](messages-and-syncs.md) has three
more runs. One run against `baseline` gave 198 to 102 steady, and 56 to 44 on a backfill.

The final runs of all five passes show how much the choice of pass matters:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Steady | 75, 127, 149, 168, 192 | 79, 145, 175, 135, 193 | 78, 142, 169, 193, 208 |
| Four shards | 37, 71, 76, 96, 91 | 41, 75, 78, 95, 81 | 39, 74, 82, 90, 101 |
| Backfill | 48, 75, 76, 87, 91 | 53, 83, 97, 105, 126 | 48, 72, 99, 107, 111 |

**One run of the latency test was too few.** Its 175 ms had been written down as met. Of four more, two missed, so slower
checkpoints did not settle it. Keeping the shards' checkpoints apart in time was not tried. Four shards' memory was also
less steady than one run suggested: 78 bytes an identifier on a quiet machine, and 90 on a busy one with the final code.

The first of the final comparisons with `baseline` gave two clusters overlapping ports, which cost `baseline` all four
backfills and one steady run, so it was run again. It had given `baseline` 96, 100 and 103 steady. `3953644` had 260, 224, 215
and 226 steady, and 65, 60, 58 and 68 on a backfill. Three earlier timing runs were lost in whole or part: one to a typo in its output
filter, one to four load drivers that swamped the machine, and one to too short a time limit.

## Wrong guesses

- That fresh log files were the main kernel cost. It was the number of syncs, and the messages and wake-ups around each.
- That checked access to native memory was what kept the compiler busy.
- That running the rules once would have to change what the log holds.
- That a profile would show one bottleneck. After the syncs, nothing was left that was worth more than a few percent.
