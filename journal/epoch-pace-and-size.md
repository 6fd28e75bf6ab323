# The pace and size of a busy tenant's epochs

## Problem

A spread write [cost 13.5 µs](spread-cost.md) against a budget of 8. Acknowledgments missed their 250 ms from about 600,000 events a second on six nodes of two cores.
At 700,000, events were refused while the loops were under half busy. A copy of a spread identifier took 128 to 140 bytes, against an aim of 110.

## The pace

Six nodes of two cores took field traffic, and variants took turns of 3 seconds. CPU is µs an event without the compiler and the lookup thread. Each figure is one turn, and the drivers were 8 to 24 ms late at their p99.
A *held* epoch is drafted a third of a tick early and proposed on the tick, to share the collectors' sync.

| Rate, loops a node | Epochs | CPU | Ack p50, ms | Ack p99 |
|---|---|---|---|---|
| 400,000, one | Every second tick, held | 8.3, 9.1, 8.4 | 125, 119, 113 | 189, 182, 182 |
| | Every tick, held | 9.5, 8.4, 9.4 | 89, 81, 86 | 145, 134, 147 |
| | Every tick | 10.2, 9.2, 9.6 | 74, 69, 70 | 118, 110, 122 |
| 600,000, one | Every second tick, held | 8.1, 8.7, 8.8 | 146, 154, 155 | 273, 304, 227 |
| | Every tick, held | 8.6, 8.9, 9.3 | 95, 106, 154 | 145, 166, 476 |
| | Every tick | 7.8, 8.7, 8.7 | 83, 84, 88 | 278, 161, 134 |
| 400,000, two | Every second tick, held | 10.5, 10.4, 11.8 | 132, 116, 155 | 289, 180, 250 |
| | Every tick | 11.9, 11.5 | 86, 80 | 285, 159 |
| | **Every second tick, or every tick from 96 KiB** | 10.4, 10.1 | 96, 96 | 154, 149 |

We chose the last. It adds only 5% more epochs, since few tenants have that much. Holding cost more than its own 12 ms: the epoch then ran behind the collectors' writes, and took 21 ms from its proposal against 14.
Every tick for all is the next step if the waits need it, and costs 0 to 1.5 µs.

## The size

A tenant's deliveries go one at a time, and each took 17 to 23 ms at the median and up to 59 at the 97th percentile. Under a backlog, epochs *shrank* to 1,500 events a slice, to spare the loop.
By arithmetic two slices then take about 100,000 events a second, and the largest tenant is offered 105,000 at 700,000. So once behind, it could stay behind.
Epochs now grow with the backlog, to 9,000 a slice. By estimate a round of such a draft holds the loop for 5 ms. Overlapping deliveries would avoid that, and was not tried.

**This has not been shown to be enough.** The one run at 700,000 with both changes, and two loops a node, saved 473,000 a second, with an ack p99 of 11.5 s. Its busiest node used 1.86 of its two cores,
the compiler was still at work, and the drivers were 479 ms late on a crowded machine. At 400,000 the same nodes had an ack p50 of 97 ms and a p99 of 213.

## What limits six nodes of two cores

A later run offered new nodes 600,000 a second on a quiet machine, and timed 35 seconds after 40 of warm-up. It saved only 293,000. It had [the window's extra room](write-window.md#one-slow-shard-shut-every-door), and no run without that was made.
In its first turn the routes dealt each slice's lookups to all three replicas. These are shares of one core then, in percent.

| | Idle | Each loop runs | Each loop waits for a core | Lookup thread |
|---|---|---|---|---|
| The two busiest nodes | 6, 8 | 24 to 44 | 50 to 71 | 68, 78 |
| The three calmest | 49 to 66 | 26 to 34 | 23 to 32 | 40 to 42 |

- **Whole nodes run out of cores, and the balancer cannot see it.** `Efforts` calls a loop hot from half a core of its own CPU time. These loops never got that much.
  Counting the wait for a core was not tried.
- The compilers still took 1.7 of the twelve cores after 45 seconds, and 0.9 after 70.
- The largest tenant's epochs waited 56 to 982 ms for their delivery, in the turns' medians. At 400,000 without lookups it was 17 ms, with 5 to draft and 17 to commit and run.
  Overlapping deliveries would free no CPU, and was not built.
- Three variants had turns of 7 seconds: lookups dealt to all replicas, each loop pinned to a core, and the compilers six steps of `nice` behind the loops. None ended the overload.
  Whether one would have prevented it is not known.

## The stages

One thread ran 24 tenants of two slices, after a backfill of 180,000 people. The variants were loaded into one JVM and took turns at each epoch of the same recorded events.
Figures are ns an event. The totals are of three rounds, and count the run and the apply three times. Each row includes all those above it.

| | Plan | Answer | Run | Apply | Total |
|---|---|---|---|---|---|
| Before | 245 | 427 | 391 | 446 | 2,938, 3,534, 3,080 |
| *Dropped:* searches follow full groups in batched rounds | 246 | 446 | 390 | 452 | 2,981, 3,583, 3,100 |
| A record's place is kept from the prefetch, and repeats' profiles are fetched whole | 245 | 393 | 393 | 425 | 2,850, 3,423, 3,017 |
| The run walks events once, with no look-ahead | 245 | 393 | 337 | 430 | 2,693, 3,263, 2,877 |
| A lookup entry is shorter, and is stored as it came | 244 | 382 | 337 | 404 | 2,630, 3,174, 2,750 |
| SHA-256 into a kept array | 246 | 396 | 326 | 400 | 2,612, 3,149, 2,713 |

That is 11% in all. In another run, joining an epoch's small batches took 11 ns off the run and left the total unchanged. It stays because it also saves history records, which this does not time.
Prefetching 256 keys at once in place of 64, or four lines for each in place of two, changed nothing. With 24 keys it was 2% slower.

In a profile, catching up an early draft took 112 ns an event on each replica. The leader now does it once if the missed epochs have run. That gain was not timed by itself.

**The budget of 8 µs is still missed.** The stages are 2.5 times their roofline, and no part is large. About 60% is new links: each has the rules run three times, and an entry hashed and written for every member on three replicas.

| Not built | Estimate, ns an event | Why not |
|---|---|---|
| Only the leader runs an epoch, and logs the result | 600 | It needs a second entry, or a home that can be rolled back |
| An entry names its profile, and each slice keeps one version and size for that | 330 | A lookup would take twice the cache misses, and the table more memory |
| The entry carries members' slots | Under 100 | Its bytes cost most of what the hashes do |

## Memory

At 5 million identifiers on four slices, the tables took 105 bytes each: 46 of profiles, 27.5 of lookup entries, 20 of index, 10 of IDs and 1 of pairs.
So we had guessed wrong that the tables took 128 to 140. That figure was the growth of resident memory, which also counts a heap whose pages are touched for the first time.

A lookup entry's fingerprint went from 128 bits to 96, which saves 4 bytes. Two of a tenant's 3 billion identifiers then share one with a chance of 1 in 17 billion. Older entries are cut short as they are loaded.
[The manual](../docs/performance.md#memory) has the figures for 15 million. Dropping an entry's two length bytes would save 2 more, and keeping IDs in pages about 6.

The size limit and the time at which drafts begin were [changed again](spread-in-real-nodes.md).
