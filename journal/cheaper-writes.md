# A last pass over the cost of writes

## Problem

Whole tenants' writes should cost 5 µs of CPU an event on three nodes. [Joining parts](joined-parts.md) had left them at 6.8, and quotas, cold files and senders had come since.

## Where the time goes

Two clusters of three nodes ran at the same time on the same six cores of a busy virtual AMD EPYC, one with the changes below and one without. Each took 200,000 events a second of field traffic,
with all tenants whole and no lookups. Figures are µs an event, from one profile of 30 seconds after 36 of warm-up. The rooflines are estimates.

| Stage | Before | After | Roofline |
|---|---|---|---|
| HTTP and answers | 0.31 | 0.31 | 0.1 |
| Parsing and sorting | 0.88 | 0.72 | 0.5 |
| Calls and admission | 0.33 | 0.30 | 0.05 |
| Sockets | 0.53 | 0.39 | 0.3 |
| Raft | 0.23 | 0.17 | 0.05 |
| Writing and syncing the log | 0.34 | 0.23 | 0.1 |
| Tenants' jobs and their results | 0.86 | 0.70 | 0.05 |
| Look-ahead | 1.22 | 1.02 | 0.55 for all three |
| Repeats | 0.58 | 0.55 | |
| New links | 0.94 | 0.91 | |
| History and cold files | 0.71 | 0.61 | 0.05 |
| Checkpoints, of which so short a run has few | 0.23 | 0.17 | 0.1 |
| New huge pages for the tables | 0.18 | 0.18 | |
| Periodic chores | 0.24 | 0.22 | 0 |
| Wake-ups, the collector and the rest | 0.54 | 0.48 | |
| **All but the compilers** | **8.1** | **7.0** | **about 2** |
| The compilers | 1.6 | 1.2 | |

Alone on its cores the new build cost 6.5 in one run. So **the aim is still missed**. The tables and the heap were already in huge pages.
With 24 spread tenants, the second mix cost 10.2 against the first's 9.1, in one run each without lookups or compilers.
Full batches of steady traffic cost about 7.1 with their lookups and the compilers, against an aim of 6. That is three times the profile of one node, in one run at 626,000 events a second.
One event a request was profiled and left alone. Its time is spread over system calls, syncs and messages that only a few events share.

## What unused features cost

In one profile of the earlier build, with spread tenants and lookups, an event cost 17.0 µs. Quotas and usage took 0.04 of that, cold files 0.08, and the effective log 0.10.
By their bytes, we estimate 0.07 for senders, and 0.1 for the effective log's share of the scratch file and of checkpoints. That is about 2.3% in all, and does not explain a rise of several µs.

## Each change alone

| Change | Method | Without | With |
|---|---|---|---|
| Collectors' writes gather for 96 ms, not 48 | See below | | 2 to 3% less beside spread tenants |
| Records are prefetched from a list of lines, and a slice knows without a further object whether it is in a write set | `ApplyBenchmark`, ns an event on one replica. Two copies of each build took turns in one JVM | 1,469 to 1,635 | 1,369 to 1,534, or 5% less. Another run showed 0 to 2% |
| A top list is one array, and a buffer's growth is kept out of its writes | The same run | 1,369 to 1,534 | 1,355 to 1,483, or 3% less |
| A large request first reads the filter of placeholders' digests in order. It also has three bits for each | One profile each, on a machine that was about a fifth faster in the second | 0.10 µs | 0.04 |
| The same for the table of tenants | The same | 0.14 | 0.08 |
| Checkpoints and cold files are written by direct I/O | A C program that writes, syncs and deletes 200 MiB, four times | 640 to 770 µs a MiB | 400 to 450 in writes of 256 KiB, and 270 to 320 in writes of 512 |

Listing lines had [gained nothing before](joined-parts.md). This time a profile by compiled method showed that the longer loops' loads were not inlined.

### Gathering for longer

Both waits took turns in three running nodes at 200,000 events a second, with 24 spread tenants. CPU leaves out the compilers.

| Run | CPU at 48 and 96 ms | Ack p50 | Lookup p99 |
|---|---|---|---|
| 6 or 7 turns of 3 s each, and 27,000 lookups a second. The driver fell seconds behind | 18.9, 17.1 | 129, 119 | Not usable |
| 18 turns of 3 s, and 6,000 lookups | 11.9, 11.7 | 92, 104 | 2.6, 4.1 |
| 35 turns of 1 s, and 6,000 lookups | 10.6, 10.3 | 83, 88 | 3.1, 3.3 |

We chose 96 ms after the first run, which overstated the gain. With only whole tenants it had been 12% [earlier](joined-parts.md), and syncs now fell from 1.6 to 0.9 for 1,000 events.
The price is an ack p50 of about 100 ms for such requests in place of 65, and **probably a longer tail for lookups**. We kept it, since small write sets have since come to share that entry.
It was not timed on six nodes. To favour lookups, set `Beat.COLLECTORS_TICK_MILLIS` to 48.

## What failed

Three of these are in `experiments/cheaper-writes`.

| Guess | Found |
|---|---|
| `Unsafe` in place of `MemorySegment` and of views of arrays | 2 to 4% of applying, which does not pay for an interface that is to be removed |
| The rules need not search again for a hint that the look-ahead has found | 1% |
| A small table can skip its directory and its list of blocks | Nothing |
| Prefetching the top lists' arrays | Nothing |
| A tenant's objects should lie together, by a full collection or by the parallel collector | Nothing |
| Compiled code without traps would spare recompiling | 14% slower, with as much compiling |
| Syncing on a grid of 24 ms | No gain beyond the noise, and 45 ms more to acknowledge |
| Putting the collectors' entry half way between epochs | The same CPU, and a lookup p99 of 3.9 ms in the third run |

In C, a record of five cold lines cost 270 ns alone, 50 when 64 were loaded together, and 20 with prefetch instructions spread among the work. Java has no such instruction.

## Tests

`LostColdFilesTest` now waits a second before it kills the survivor, with the same assertions. It had killed it before its idle log had saved the last commit, and passed only by its timing.

Seed 26750 failed on a trial build that gathered for 48 ms. The cluster's agreed clock had gone back by hours, so a purge was dated before the archived object that held its values,
and `archive_purged_to` rose too early. The wait has no part in that cause.
