# A spread write in real nodes

## Problem

A spread write [cost 13.5 µs](spread-cost.md) against a budget of 8, and its stages had mostly been [timed on one thread](epoch-pace-and-size.md). We wanted to know what real nodes spend, and what could still go.

## The profile

Six nodes of two cores and two loops took 400,000 events a second with lookups, at `1b649b27`, after 75 seconds of warm-up. This is one profile of 14 seconds on a crowded machine.
The stages that only spread tenants have are divided by their 45% of the events. The rooflines are estimates, from overlapped cache misses, hashes and bytes copied.

| Stage | Times | µs a spread event | Roofline |
|---|---|---|---|
| Queueing a request's part, its receipt and its answer | 1; receipts 3 | 0.69 | 0.15 |
| Planning | 1 | 0.36 | 0.1 |
| Answers: index, then profiles | 1 | 0.09, 0.53 | 0.05, 0.15 |
| Catching up, in 5% of epochs | 1 | 0.02 | 0 |
| Run: walking events, writing marks and write sets | 3 | 0.84 | 0.15 |
| Run: rules for new links | 3 | 0.76 | 0.45 |
| Run: lookup entries, over half of it SHA-256 | 3 | 0.58 | 0.2 |
| Apply: fetching records | 3 | 0.82 | 0.4 |
| Apply: checking and writing | 3 | 1.27 | 0.35 |
| Calls, proposals and deliveries, without the network | 1 | 0.44 | 0.1 |
| **Total** | | **6.4** | **2.1** |

Every event, whole or spread, paid about 6 µs more on average: 1.4 for HTTP and parsing, 2.1 for messages and Raft, 1.5 for the disk threads, and the rest for history, checkpoints and routing. The compiler took 1.3, and the lookup thread 4.6.
So the stages would have to reach their roofline for a spread write to cost 8 on this machine.

## When epochs begin

Drafts began 16 ms before the collectors' tick. A draft takes 3 ms at the median, and the commit and run 15. So epochs ran into the collectors' entry, and their write sets just missed it and paid for entries, messages and syncs of their own.

Six nodes of one core and one loop took 150,000 events a second with lookups. Variants took turns of 1.15 seconds, about twelve each. Figures are medians of the turns, and CPU is without the compiler.
A stall of two seconds mostly spared the second variant.

| Drafts begin before the tick | What waits for the tick | µs an event: first quartile, median | Ack p50, p99, ms | Delivery, ms | Lookup p99 | Default lookup p99 |
|---|---|---|---|---|---|---|
| 16 ms | Nothing | 16.4, 17.3 | 109, 158 | 16 | 3.9 | 5.5 |
| 32 ms | Write sets, on a timer | 15.4, 16.2 | 108, 141 | 29 | 3.7 | 5.4 |
| 32 ms | Nothing | 15.6, 17.9 | 108, 145 | 14 | 3.2 | 2.3 |
| 8 ms | Epochs | 15.9, 16.6 | 105, 161 | 16 | 3.6 | 4.1 |
| 64 ms | Nothing | 17.6, 18.0 | 111, 160 | 13 | 5.8 | 3.8 |

We built the second, in a form without a timer: a write set of up to 128 KiB went with the shard's next entry, if collectors' writes were due within 24 ms. A second run, of twenty turns each, **did not confirm its gain.**

| Drafts begin before the tick | What waits | µs an event: first quartile, median, mean | Ack p50, p99 | Commit and run, p99 | Delivery, p50 | Lookup p99 | Default lookup p99 |
|---|---|---|---|---|---|---|---|
| 16 ms | Nothing | 13.5, 14.5, 14.8 | 97, 143 | 33 | 15 | 1.9 | 3.2 |
| 32 ms | Small write sets | 14.4, 15.6, 15.1 | 105, 135 | 35 | 16 | 2.1 | 4.1 |
| **32 ms** | **Nothing** | 14.3, 14.9, 14.7 | 103, 134 | 24 | 13 | 1.7 | 3.7 |

Its deliveries were hardly longer, so most of its write sets cannot have waited for the tick. The timer's gain may therefore be real, but it has only the one run.
A longer delivery also delays default lookups of what has just changed, and these runs had only about 13 of those in a turn. So the wait went to `experiments/waiting-write-sets`.

We kept the earlier drafts. They took 13 and 9 ms off the p99 in the two runs, added 0 and 7 to the p50, and saved no CPU.

## The size of a tick's epoch

A tenant of two slices had its epochs cut at 6,000 events until 800 KiB waited. From 125,000 events a second, each tick so became two epochs, with two deliveries in a row and a catch-up on every replica.
The limit is now always 9,000 events a slice. We found this by reading, `SpreadWritesTest` shows it, and its gain was not timed.

## The stages

One thread ran 24 tenants of two slices, with three copies of each slice and a catch-up in every epoch. The variants took turns in one JVM. Figures are ns an event, and each row includes those above it.

| | Plan | Answer | Run | Apply, three times | Total of each round, with three runs |
|---|---|---|---|---|---|
| Before | 285 | 421 | 492 | 1,221 | 3,589, 3,316, 3,311 |
| One cursor decodes mutations, a word at a time | 276 | 423 | 494 | 1,273 | 3,638, 3,365, 3,363 |
| Lookup entries are found and replaced in their cell | 275 | 434 | 472 | 1,230 | 3,545, 3,255, 3,276 |
| Repeats are checked in their cell; bit filters go before hash tables | 271 | 374 | 464 | 1,238 | 3,443, 3,181, 3,207 |

That is 4%, and 2 to 4% in a second run. **We had guessed 20%.** The cursor gained nothing, and stays because it replaced several decoders. Only the answers' gain is clearly above the noise of about 2%.

Receipts now lie in an array in place of a tree, and the leader walks a part's events once less. By the profile that is about 0.2 µs of a spread event. It was not timed.

| Tried and dropped | Result |
|---|---|
| Fetching two cache lines of a profile for the apply, in place of four | The apply was 3 to 5% slower |
| Keeping each repeat's handle and slice in the planner | 15 ns less, and the same total |
| `-XX:+OptimizeFill` for the resets of SHA-256, with or without the compiler's usual inlining | None |

## The pace

On a quiet machine, six nodes of two cores took 400,000 events a second, while collectors' writes still had a tick of 48 ms. Each figure is one turn of 3.84 seconds, without the compiler and the lookup thread.

| An epoch every | µs an event | Ack p50, ms | Ack p99 |
|---|---|---|---|
| **96 ms** | 12.5, 14.3, 11.5 | 109, 110, 91 | 184, 166, 142 |
| 64 ms | 12.3, 13.9, 12.9 | 86, 82, 83 | 183, 120, 195 |
| 48 ms | 13.4, 13.0, 12.6 | 82, 76, 72 | 124, 209, 98 |
| 96 ms, with half the tenants 48 ms later | 11.1, 11.9, 12.0 | 113, 111, 111 | 146, 149, 143 |

The last looked best, but three turns cannot show that, and a run to confirm it was lost to an overloaded machine. It is worth another.
Offered 700,000, the same nodes saved 520,000 with waits of seconds, under every variant. A faster pace is a reserve of some 30 ms for nodes that have CPU to spare.

## Writes alone

Two clusters of three nodes, with two loops each, ran at the same time on the same six cores of a crowded machine. Each took 100,000 events a second of field traffic without lookups, after 80 seconds of warm-up.
The build had the changes above, and the wait that was later dropped. Figures are µs an event in three windows of 20 seconds, without the compiler's 1.3 to 1.4.

| | CPU | Messages and syncs for 1,000 events | Ack p50, p99, ms |
|---|---|---|---|
| All tenants whole | 8.7, 8.6, 8.0 | 8.2, 1.6 | 76, 208 |
| 24 tenants spread | 12.5, 12.3, 11.7 | 25.7, 4.0 | 100, 191 |
| So a spread event, at 45% of all | **17.2, 16.8, 16.3** | | |

**The budget of 8 µs is missed by a factor of two.** A spread event costs twice a whole one here. The earlier 13.5, beside 8.1, was taken at twice the rate and on other nodes, so the two do not compare.
At this rate an epoch has under 200 events. By the profile's price of a message and a sync, the extra ones make about half of the gap.

## Not built

| Idea | Estimate, µs of a spread event | Why not |
|---|---|---|
| Only the leader runs an epoch | 1.5 | The home would have to be rolled back when its entry is lost |
| The entry carries ready mutations for marks, and offsets past repeats | 0.25 | Another stored form, which catch-ups and horizons must know too |
| The entry carries two bytes of slot for each member that it reads | 0.15 | Another stored form |
| Equal repeats in one epoch count as one | 0.1 to 0.2 | About one event in eight is such, and days and confirmations need a proof |
| Overlapping deliveries | None | A write set that comes out of order looks like one from a lost history |

**A cluster with only a few tenants never starts its beat,** which counts batches. With 24 spread tenants alone, six nodes of one core and two loops made an epoch of every 60 events at 180,000 a second.
That cost 19 µs an event without the compiler, with 73 messages and 14 syncs for 1,000 events. Counting their batches higher would pace them, and would also slow senders that wait for their answers. We left it, since epochs grow by themselves once CPU is short.
