# Joining a tenant's parts, and gathering for longer

## The problem

With all tenants whole, field traffic at 200,000 events a second cost three nodes 9.2 µs an event, without the compiler. The aim is 5.
Running committed writes took 4.8 of that, or 1.6 on each replica. About 40% of it was paid for each tenant or part, 35% for new links, and 25% for repeats.

On the machine used, a busy virtual AMD EPYC, even an array of 4 MB gave dependent loads of 150 ns. In the tightest loop, a record of five lines still took 25 to 60 ns.
So whatever has left a core's own cache is as slow as memory, and a tenant's objects leave it between two entries.

## Method

As in [rows and hints](rows-and-hints.md#method), builds took turns in one JVM under `ApplyBenchmark`. It now puts four mixed batches in each entry, as a busy leader does.
Figures are ns an event on one replica, without the first round. Compare only within a row, since the machine's load changed between runs.

## What was built

| Change | Without | With | Gain in a round |
|---|---|---|---|
| A tenant's parts in one entry run as one batch, and make one record of its log | 1,398 to 1,712 | 1,319 to 1,599 | 5 to 7% |
| A repeat is checked, and its marks raised, in the profile's cell and not in a copy | 1,237 to 1,505 | 1,202 to 1,448 | 3 to 6% |
| A row's objects are fetched in loops that do not branch on what they load | 1,191 to 1,454 | 1,167 to 1,409 | 2 to 3% |
| Parts' results are routed in the order of their jobs | 1,047 to 1,226 | 1,053 to 1,215 | −1 to 4% |
| All together | 1,502 to 1,593 | 1,308 to 1,370 | 13 to 15% |

A long batch also leaves its bookmark where a turn ends. Walking from where the last turn began had been 1.5% of the profile of full batches.

What counts most is how many events an entry has, since each tenant is then fetched less often:

| Batches of 1,375 events in an entry | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| ns an event | 1,557 to 1,677 | 1,457 to 1,531 | 1,308 to 1,370 | 1,127 to 1,205 | 980 to 1,059 |

So the leader now gathers more, in three ways.

- Lingering batches used to ride on any earlier entry, and spread tenants make one on most beats. Now only a command for one of their own tenants takes them along.
- Three nodes have a tick of 24 ms. Collectors' writes now wait for every second one, which is the tick of larger clusters.
- The wait used to follow the rate of calls, and was full only from 160 a second. A rate cannot tell senders that wait for their answers from those that do not.
  The leader now counts the most calls that were lately under way at once, and stops waiting when that many linger. Senders that wait for answers reach that number at once, and others keep raising it.
  One fast sender that waits is still slowed by others that do not.

These variants took turns of 3 seconds in three running nodes of two cores, at 200,000 events a second, and all had the changes of the first table. CPU is in µs an event, without the compiler.
Each figure is the median of nine turns in one run. The first row imitates the former rule at this rate.

| Variant | CPU, whole tenants' writes alone | Ack p99, ms | CPU, with 24 spread and lookups | Ack p99 | Lookup p99 |
|---|---|---|---|---|---|
| Up to 8 ms, and riding on any entry | 8.0 (7.7 to 9.0) | 50 | 15.7 (12.0 to 16.5) | 116 | 8.0 |
| **Up to 48 ms** | 6.8 (6.3 to 7.7) | 77 | 15.1 (12.8 to 17.1) | 156 | 10.6 |
| and declining a tenant's parts only once it is ten turns behind | 7.6 (5.9 to 9.3) | 81 | 15.6 (12.7 to 18.1) | 153 | 11.8 |
| and up to 96 ms | 6.0 (5.5 to 7.6) | 134 | 14.2 (11.3 to 16.0) | 152 | 11.8 |

The third showed no gain, and its range shows how much turns differ. With spread tenants the driver fell behind at times, and the gain of the second is within the noise.
We did not take 96 ms, because longer bursts of work may lengthen the lookups' tail, and that was not measured on six nodes.

Three patches are in `experiments/cache-misses`.

| Guess | Found |
|---|---|
| A record's lines are fetched in two rounds, so its length in the hint would save one | Nothing |
| Listing the lines first, for a tighter loop | A quarter faster in a loop of its own, and nothing here |
| Prefetching the cells that a new or grown profile will take | Nothing, for the second time |
| Windows of 192 events and rows of 96 tenants | 3 to 7% worse |
| `Unsafe` in place of `MemorySegment`, or the compiler's usual inlining and unrolling | Nothing, with four JVMs sharing one core. On separate cores inlining had seemed to gain a tenth |
| Touching a whole entry first, loading one line of a slot's group, history blocks of 1 MiB, never moving a cell into a hole, not copying a listed hub's identifier again | Each under 3% |
| Full batches cost 10% less without hints, so a tenant should use them only while a sample of its repeats finds them | 1 to 4%, with the bookmark. Probably the sample finds its hints too easily once the other links leave the table to it |

## What is left

Leaving a stage out, which gives wrong results, bounds what a better design of it could save.

| Left out | Saves |
|---|---|
| Comparing a hinted link with its profile, and fetching more than its first two lines | 13% |
| The tenants' log and changes, apart from sifting and the scratch file | 11 to 14% |
| Parts' results | 5 to 7% |
| The lists of the largest profiles and busiest hubs | 3 to 5% |

The first would mean trusting a hash. A hint could instead keep its members' offsets, for perhaps half of that, but cells would then need a version.
No stage is large any more, so **the aim of 5 µs is missed**, and small changes will not reach it. Not tried: one block of memory for all of a tenant's state, and new links that are written into the packed record.
