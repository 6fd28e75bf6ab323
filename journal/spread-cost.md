# What a spread tenant's write costs

## Problem

Half of field traffic is for spread tenants. With six nodes of one core at 80,000 events a second, writes alone cost 35 µs an event. Running epochs took 2.5 of that,
applying write sets 1.8 and drafting 1.3, and there were 82 messages and 8 syncs for 1,000 events. Each tenant spaced its epochs by its own timer, so few of them shared a frame, an entry or a sync.

## Method

- **One thread.** `EpochBenchmark` runs 24 tenants of two slices with no network, and counts the run and the apply three times. Start it with the graph module's test class path.
  The machine's speed drifted by 30% within seconds, which hid every change. So variants ran **at the same time on one core**, and then unchanged stages agreed within about 3%. Figures are the last four rounds of one such run.
- **Six nodes of one core**, on loopback and without lookups. Variants took turns of 3 seconds in the running nodes. Figures are µs of all servers' CPU for each event, whole or spread, without the compiler.

## The roofline

A miss that overlaps others costs 10 to 20 ns here. By estimate, a repeat needs about 4 of them to be checked and 3 on each replica to be applied, and 150 ns of parsing and hashing: 0.35 µs.
One event in eight is a new link, at about 1.2 µs of rules and 1 µs of lookup entries and other writes on each replica. That makes **about 1.1 µs** an event for the four stages.
They take 2.9 on one thread, and about 5.5 in a busy node, whose caches are cold. No single place has over a tenth of that.

## When epochs begin

All of a node's epochs are now drafted a third of a tick before every second tick, and proposed on it, with the collectors' writes. At 200,000 events a second, seven turns each:

| | Median | Range |
|---|---|---|
| Each tenant by itself, every seven beats | 17.1 | 14.7 to 18.1 |
| Together, on every tick of 48 ms | 16.6 | 15.3 to 17.1 |
| On every second tick | 15.9 | 14.2 to 17.0 |
| And a replica on the home's node answers questions of up to 256 KiB | **15.7** | 12.8 to 16.6 |

The last step is within the noise. Write sets do not wait for a tick. By estimate that would save 0.15 µs, but a slice that lags sends lookups to the home.

At 250,000 a second a third of the epochs fell due before the last had been delivered. They are now drafted from what the slices have, and caught up when they run.
The waits are those inside the home, in ms, as medians of seven or eight turns:

| | µs an event | p50 | p99, and its range |
|---|---|---|---|
| Waiting for the delivery | 14.3 | 94 | 221, from 154 to 476 |
| Drafting early | 13.7 | 92 | 197, from 146 to 405 |
| Drafting early, on every tick | 15.2 | 70 | 265, from 115 to 715 |

We expected far more from drafting early. The difference is within the noise, since stalls of whole nodes made the tail. It stays, as it costs nothing and keeps one slow slice's log from delaying the next epoch.

## The stages

In ns an event, with three replicas:

| | Plan | Answer | Run | Apply | Total, each round | Bytes allocated |
|---|---|---|---|---|---|---|
| Before | 413 | 389 | 460 | 428 | 3,223, 3,225, 3,456, 3,974 | 1,470 |
| Varints by words; ranges without a branch | 351 | 387 | 434 | 418 | 3,100, 3,060, 3,288, 3,740 | 1,520 |
| And the rest | 283 | 369 | 363 | 405 | 2,875, 2,835, 2,918, 3,208 | 1,100 |

The rest is a footprint from keys already hashed, members listed without unpacking, one digest for each thread, lookup entries replaced in place, buffers of the right size, and loops for streams.
The streams cost little here, but some 20 µs a run in a node, where an epoch finds its code cold. Counting a settled repeat as an eighth of a unit of work later took another 2% off the run.

| Tried and dropped | Effect on the apply |
|---|---|
| Fetching and copying only a profile's head to raise marks | 13% **slower** |
| Lookup pages of 10 entries in place of 20 | None |
| Raising marks without allocating a reader | None |

## Settling repeats at the home

With all repeats of earlier epochs left out of the traffic, the stages took 1.6 µs against 3.3. So 1.7 µs of a spread event is the most that any table at the home can save.

| Design | Saves, µs of a spread event | Why it was not kept |
|---|---|---|
| The leader remembers the slices' answers (`experiments/known-repeats`). It knew 73% of events | 0.12, 0.27, 0.29, 0.34 | That is about 1% of field traffic's cost. It saves no message, and it needs tables and a proof for pair records and days |
| Marks wait in a replicated table at the home | 1.2, by estimate | Slices would no longer hold a prefix of the log. After the loss of a home, a recovery from them would have low marks, and a redelivered link could undo a later unlink. `links`, `subject`, sweeps and snapshots would all need the table too |
| The entry has offsets and times, so that a run never walks repeats | 0.2, by estimate | A second stored form of a plan |
| The draft works out lookup slots once | 0.15, by estimate | Replicas of the home need most of the work for their own slice anyway |

## The result is a miss

With all of this, 200,000 events a second cost 10.9 µs an event, and 8.1 with no tenant spread, in one run of 30 seconds each. So a spread event costs about **13.5 µs** there, against a budget of 8 at twice that rate.
The four stages are about 5.5 of it. The rest is what whole tenants pay too, and the messages and log bytes of questions and write sets.

## Placement

One loop of six was 86% busy while the average was 59%, and we suspected the largest tenant's home. Split by node, the profile showed the work of writes even within 5%. That loop was serving lookups.

The same profile has a spread event costing about as much at the home as among the slices, so the planner now weighs them alike. It also no longer adds lookups to writes when it decides to spread, since each has its own thread.

## Checks

`SpreadWritesTest` gives a whole tenant the log of a spread one that has been through kills, pauses and moves, and compares results, versions and marks.
In 200 seeds of the simulator, 2,038 of 46,778 epochs had gathered for a tick and 7,560 were drafted early. A bug planted in each, and one in the in-place write, were caught within seven seeds.
One of those 200 seeds showed an older fault: taking only a queue's erasures reordered the rest, so an erasure could overtake the end of a repair. `WriteQueueTest` covers it.

The pace and the stages were [changed again later](epoch-pace-and-size.md).
