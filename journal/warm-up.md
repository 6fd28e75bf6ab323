# The compiler's share

## Problem

A node's first million steady events cost over twice as much as its fifth, and half of that is the JIT compiler. Its own log
showed about 7 s of optimising per node over five passes, in 2,100 methods, none over 160 ms. About half is code that runs once a
request or a message: Netty, Raft, calls and futures. That code reaches the compiler's threshold only after thousands of
requests, so the compiler was still a sixth of the fourth pass.

## Tried

A pass is a million identifiers loaded and then a million steady events, timed. The machine was shared. Most variants ran
at the same time as their control, and differences under 5% mean nothing.

| Option | First pass | Fourth or fifth | Kept |
|---|---|---|---|
| `FreqInlineSize` 80, `InlineSmallCode` 650, no bimorphic inlining | 89k events per CPU-second against 74k | The same | Yes, with 600. In a 20 s run at full speed, 299k against 301k |
| `FreqInlineSize` 55 and `InlineSmallCode` 550, against 80 and 1000 | 19% better | 5% worse | No |
| `Tier4InvocationThreshold` 2,000 for 5,000 | The same | 2 to 9% better; the second pass 8% | Yes |
| All thresholds lower still | The same, but the load before it is 6% worse, and on two shared cores the pass is 8% worse | The same as 2,000 | No, though it was in for a while |
| Thresholds of 15,000 and 30,000 | Up to 13% better | 8 to 27% worse | No |
| Never optimise Netty, Raft and calls | Up to 10% better | 10 to 20% worse | No |
| No inlining into them, or of futures and maps | The same | The same | No |
| `MaxInlineLevel` 5 without on-stack replacement | The same | 9% worse, and checkpoints twice as slow | No |
| No uncommon traps; fewer loop passes; no escape analysis | No better | No better | No |
| Four compiler threads (quiet) | 57k against 58k | The same | No |
| The JDK's AOT cache, with profiles from a run of the same traffic | 89k against 64k | Second pass no better | No |

The AOT cache is the one large gain left, and this figure flatters it. It needs a cluster under load in every build, which adds
tens of seconds to the first `./idgraph` command, and it would bring a cold node only to about Valkey's level.

Warming a node up on made-up traffic at its start was not tried. It would move the cost, not remove it.

## Outcome

On a quiet machine the first pass went from 46,000–49,000 events per CPU-second in 0.1.0 to 64,000–67,000, which is 0.7 to 0.8
times Valkey. The second pass does 111,000 to 116,000.

## Wrong guesses

- That a few large methods, compiled again and again, were the cost. It is many small ones.
- That code which runs once a request could stay unoptimised. Compiling it pays back within about two passes.

## Again, on field traffic

On small machines the compiler matters more than on a large one. It competes with the loop for two cores, and a cold cluster
that is given its full rate at once refuses events for 15 to 25 seconds, always at the largest tenants' homes.

Three clusters of six two-core machines each ran every variant on new nodes, in different orders, at 75,000 events a second.
*Cold* is the first 12 seconds after a backfill, and *warm* is seconds 37 to 57. Figures are µs of node CPU an event, for each cluster.
The driver was cold too, so the cold runs' waits mean nothing and are left out.

| Variant | Cold | Warm | Warm lookup p99, ms | Kept |
|---|---|---|---|---|
| The options of 0.2.0, with an AOT cache | 74, 57, 58 | 45, 37, 39 | 23, 13, 21 | Yes |
| No AOT cache | 83, 74, 80 | 44, 36, 40 | 35, 13, 20 | |
| The JVM's own inlining and thresholds | 100, 90, 95 | 39, 35, 40 | 17, 11, 38 | No |
| No huge pages for the heap and no compact headers, which also rules the cache out | 94, 79, 80 | 43, 38, 39 | 30, 16, 17 | Huge pages were dropped. Compact headers stay, to save heap |
| `MaxTenuringThreshold` 1, and the heap touched at the start | 68, 61, 62 | 43, 36, 38 | 26, 15, 9 | No: within the noise |
| G1, with a goal of 5 ms | 79, 68, 66 | 49, 42, 45 | 30, 16, 17 | No |
| ZGC, without a cache | none, 96, 116 | 46, 44, 46 | 26, 29, 48 | No |
| Shenandoah, without a cache | 117, 106, 107 | 48, 43, 46 | 21, 14, 63 | No |

Three of the runs with ZGC and Shenandoah had their backfill cut off by a time limit, which the check of the answers reported.

- **The AOT cache is in the archive.** It saves 11 to 28% while cold and nothing later. It holds classes and profiles but no
  code, so the compiler has all its work still to do. It does not make a node fast within seconds.
- **A checkout's build does not make it.** Training takes 100 CPU-seconds, and would be paid after every edit. `idgraph train` does it on request.
- **JDK 25.0.3 does not check a cache against the jars.** With a jar touched and `-XX:AOTMode=on` it still loaded the cached classes,
  so an upgrade in place could run old code. The launcher therefore names the cache by a checksum of the jars.
- **The JVM's own inlining** is the best of these when warm: on 18 machines it gave 30.5 µs at 270,000 events a second, where other runs
  had 31 to 34. But the compiler then took 46% of all CPU in the first half minute at that rate, and events failed. Limits halfway
  between, with the compiler's thread at a low priority, showed no gain in one run.
- **Young pauses** are 10 to 30 ms every two seconds, which is about the 1% that decides the lookups' p99. We guessed that a concurrent
  collector would win for that reason. Its threads and barriers cost as much wait as the pauses did. A young generation of 24 MiB still
  paused for 5 ms, and one of 900 MiB gave a p99 of 10.8 ms beside 9.9 and 12.3, in single runs.

Not timed by themselves: `Tier4InvocationThreshold`, `CICompilerCount`, and the options that bound memory.

## After the flat paths

With less work for each event, calls that are not inlined matter more. Nodes of one cluster had different limits, on a crowded machine:

| `FreqInlineSize`, `InlineSmallCode`, bimorphic | Optimising in the first minute, CPU-seconds | Rules and parser, when warm |
|---|---|---|
| 80, 600, off | 6 to 8 | 1 |
| The same, but bimorphic, and the tables' accessors always inlined | 6 | 0.9 to 1.05 |
| **150, 1,200, on** | 14 | 0.8 to 0.9 |
| The JVM's own | 31 | 0.9 |

On six idle nodes at 240,000 events a second, in seconds 50 to 70, the third row took 1.0 and 0.9 µs an event off the loop in two
pairs of runs, and 0.6 off the other threads. The compiler took 1.0 and 0.8 more, which passes. We kept it.

The AOT cache saved about 5% of the optimising in one run with ZGC, after 30 seconds of training. JDK 25 stores profiles and no code, so
training longer is no cure. ZGC cannot use Serial's cache, so `train` makes two.

**The aim of no refusals at half of the warm rate was not shown.** Three nodes with ZGC were restarted one after another, and at once given 100,000 events
a second. In the first 26 seconds 6% failed, and in the next 26 none. The driver was cold too, and 0.6 seconds late, so the compiler's part in that is unknown.
