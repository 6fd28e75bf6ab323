# Compiling from a training run as a node starts

## Problem

The compiler took 1 to 2 µs of an event's 15.5 in the second minute, and a restarted node delayed writes by 2 to 3 seconds when it first led a shard.

The compiler's log of one node showed 27 CPU-seconds of optimising in 110 seconds, in about 3,700 methods. We had guessed at large methods that were compiled again and again.
But from the 80th second on, four fifths of the time went to first compilations. They were of code that runs once a request, about 25 times a second, and had just reached 2,000 calls.
HotSpot counts calls and not their rate, so another threshold only moves other methods into that minute.

## Tried

Three nodes of two cores took 120,000 events a second, with three other such clusters on the machine. Mostly the nodes of one cluster had different options, so their loads differed a little.
Each cell has three runs.

| | Both compilers in seconds 50 to 65, % of a core | Optimising in seconds 0 to 65, CPU-seconds |
|---|---|---|
| No cache | 6.0, 6.0, 3.8 | 15.7, 15.2, 12.7 |
| Optimise after 500 calls | 16.8, 13.2, 13.5 | 15.5, 15.8, 17.3 |
| After 30,000 | 11.7, 10.7, 7.4 | 11.9, 12.0, 11.3 |
| The AOT cache alone, after a minute of training | 11.9, 8.9, 4.3 | 9.7, 8.5, 8.7 |
| **With its classes initialised, and `AOTCompileEagerly`** | 3.0, 5.2, 3.3 | 6.7, 6.4, 7.3 |
| And `SkipTier2IfPossible`, and `Tier2InvokeNotifyFreqLog` 8 | 6.6, 1.7, 5.8 | 4.3, 3.7, 4.3 |

A quarter of all inlined methods belong to the access chains of `MemorySegment` and `VarHandle`. Yet with `Unsafe` for the tables, a restarted node optimised for 16.3 and 14.6 seconds, beside 15.5 and 14.1.

## Choice

[We had thought](warm-up.md) that the cache could do little, since it holds profiles and no code. But JDK 25 can compile from those profiles before a method has run. It does so only under an experimental
option, and only once all the classes that the method uses are initialised. So `train` lists the classes that its node initialised, and `TrainedClasses` initialises them at every start.
The first compiler then does about 7,000 methods in four CPU-seconds, without the instrumentation that makes its code slow. We kept the last row's second option too, so the optimiser follows after 256 calls.
Lambdas' classes cannot be initialised by name, so methods that use them still wait for their first calls.

`SkipTier2IfPossible` lost, though it is the best for a node that has ten quiet seconds. A node that was restarted under load needed 39 to 42 seconds to be ready, against 23 to 28 without a cache.
Its parser took half a core, probably because hot methods were interpreted while they queued behind thousands of others. Waiting for the compilers (`experiments/warm-up`) made `up` take 16.8 seconds in place of 6.8, in one run.

We did not build a rehearsal on a scratch cluster inside the process. It would need the compiler's 15 or more CPU-seconds at every start, and the traffic's too.

Training now has a minute of traffic in three shapes, and a failover. A checkout still has no cache until `idgraph train` is run, and gains nothing from all this until then.

## A cold cluster

All three nodes were restarted, and six seconds later a load began that climbed to 110,000 events a second in five. That is about half of their warm rate.
No event was refused in any run that finished. Without a cache the slowest write took 4.2 and 1.5 seconds, and a third run's driver ended without figures, for a reason that we did not see.
With the table's last row it took 409, 297 and 413 ms. With the options that we kept it took 316 ms, in one run.

## Restarts

Two waits had nothing to do with the compiler. Large appends were passed through a stopping follower until it exited, and each such group then waited 250 ms. Writes took up to 678.
And a stopping leader gave all its groups to one peer. Both are fixed and have simulated tests. They were not timed apart.

[The aim is still missed](rolling-restart.md#every-run). With the cache, a new leader still optimised for four seconds: code with lambdas, and code whose type profiles differed from the training's.
That cache was trained on a crowded machine, which may matter.

The longest wait began when `Pacer` slowed one shard for the restarted node, 16 seconds after that had started and six before it was ready. The next thing to try is to
judge no voter's speed until it has replayed its log. Eager compiling takes a core from the replay for its first 13 seconds, so it may make this more likely.

In many runs with the Java client, writes took 2 to 3 seconds in the first half minute, with idle nodes. Runs without it had no such stall, and nor did two on a quieter machine. So we suspect the cold driver more than the disk.

A scratch cluster was [built later](rolling-restart.md), as an option.

## A second search, with no gain

A node without a cache, at 200,000 events a second on three nodes of two cores, spent 2.2 of 19.2 µs an event compiling
in its second minute. From its 70th second on, 70% of the optimiser's time went to 404 first compilations, 24% to 66
repeated ones, and 6% to running loops. They were of code that runs once an epoch or request, and of the first
checkpoint and the first sifting of history, which also set off most of the 93 traps. The largest method took 5%.
In a simulator's run no phase of the compiler stood out either: register allocation took 28%, parsing 20% and loops 16%.

So only less inlining can cut it. `ApplyBenchmark` and `EpochBenchmark` ran each variant at the same time as its
control, on one core, once. The last column is the mean of their last three rounds.

| Option | Bytecode optimised | Warm cost: apply, epochs |
|---|---|---|
| `InlineFrequencyRatio` 0.5, `MinInlineFrequencyRatio` 0.1 | 5% less | Not run, 2% more |
| `InlineFrequencyRatio` 1.5, which inlines large methods only into loops | 59% less | 23% and 18% more |
| No on-stack replacement or unswitching, and six loop passes | 3% less, in 11 to 18% less time | 10% more, the same |

We kept none. The memory options that nodes already have were timed in the same way, twice.

| Change | Apply | Epochs |
|---|---|---|
| Without compact headers | 1% less, 1% more. 7% more garbage | 1% less both times. 4% more garbage |
| Without huge pages for the heap and code | 11% and 10% more | 6% more, the same |
| A young generation of 24 MiB for 500, not counting its pauses | 1% more, the same | 5% more, 1% less |

Training with three loops a node was tried in one cluster, beside the usual cache and none. In its first 10 seconds of
traffic the optimiser took 34%, 24% and 75% of a core, and in seconds 65 to 85 it took 2.3%, 5.4% and 4.6%. The totals
were 20, 19 and 25 CPU-seconds, so we left the training as it is.
