# Running the rules once for three replicas

## Problem

Steady traffic on one shard cost 7.4 µs of CPU an event in a profiled replay of the benchmark file. The rules were 30% of
that, about 730 ns on each of three replicas, and the largest single part. Twice Valkey's rate needed the whole to be
under about 4.5 µs.

The machine was shared, and its speed drifted by a third within minutes. So parts are compared either in two JVMs that
share one core, or against the time that the same profile spent scanning JSON, which these changes left alone.

## Options

| Option | Result |
|---|---|
| Followers run the rules late, in runs of 300 ms | 4.7 and 5.2 times the scan, against 5.1 and 5.3. Dropped |
| Make the rules themselves cheaper | 12% less on steady traffic, 14% on a backfill. Kept: see [speed](speed.md#the-rules) |
| The leader names the repeats and their members; followers run the rest | Not built. By the profile a follower would keep over half its work |
| The leader sends all that it wrote, as mutations | A follower does 39% of the leader's work, on either traffic |
| The same, with marks raised first and in place | 25% on steady traffic. Kept |
| Log the effects in place of the events | Not built. The leader would have to run events before they commit, and hide that from readers |

Late followers were the first guess. In a loop of their own the rules took 400 ns, not 730, and the difference was put
down to caches that go cold between batches. Long runs did not close it, so it is more likely the other busy threads.

## Design

Effects are advice. The log, the checkpoints and the acknowledgments are as before, so losing or delaying effects
costs only time. They are right whoever sends them, because only committed events are run and a position names one event.

- **What they hold.** The slice's mutations, the counters, the edits of the two top lists, and the outcomes and changes
  that each replica keeps. The first plan sent a changed top list whole. By estimate that cost as much as a small batch's rules.
- **What they leave out.** Blocks, suspected hubs, queued repairs, paused events and changes to large profiles. The leader then says that
  the rest of the batch has no effects. Falling back for single events would have made followers parse every batch again.
  No batch of the benchmark file fell back.
- **Marks first.** Most mutations of live traffic raise a mark. One that comes before any other write to its profile can be
  moved to the front, where a loop finds 64 records at once and edits them where they lie.
- **Readers.** A follower that makes a reader wait stops waiting for effects for a second. With 20 or 1,000 `at_least`
  lookups a second beside 150,000 events, their p99 was 3.1 and 1.4 ms, against 2.5 and 2.9 before.

## Result

Thousand events per server CPU-second in the fifth pass of the files, with and without `--no-shared-effects` at the same
time, on an otherwise idle machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Steady, every replica runs the rules | 162 | 200 | 158 |
| Steady, shared effects | 188 | 216 | 175 |
| Backfill, every replica runs the rules | 69 | 88 | 96 |
| Backfill, shared effects | 74 | 103 | 106 |

So it gains 7 to 17%.

The price is traffic: 36 bytes an event to each follower on steady traffic and 155 on a backfill, beside about 60 for the
log. On loopback that is cheap. It was not measured between machines, and `--no-shared-effects` is there for networks where it is not.

## What nearly went wrong

- The simulator passed 300 seeds with a planted bug that left all marks out of the effects. A follower's wrong mark shows
  only once it leads, and then only after a retraction. Each run now ends by comparing the links on all nodes, and seed 16 caught it.
- The first in-place version assumed that a profile in bytes at the leader is in bytes at the follower. A replica restored from a
  checkpoint can hold it in another form, and the follower would have stopped. That was found by reading, and has a test.

## Taken out after 0.2.0

The gain above is for batches of 500. Field traffic brings a one-shard tenant about two events at a time, so the parcel, its
header and the follower's timer cost what the rules would have. In four alternating runs on six nodes, turning it off moved
the CPU by less than the noise of 5%. Meanwhile a follower waited up to 200 ms for effects, which is the opposite of what a
lookup on a follower needs, and the cluster side alone was 260 lines with a failure mode of its own: a wrong record computed
by the leader reached all three replicas.

The wrong guess was that the rules dominate. They do only when batches are full.

## What a backfill lost

A one-shard backfill had become slower than in 0.2.0. Three alternating runs of 6 million identifiers on new nodes, on a host that
slowed after the first two figures, in µs an event:

| 0.2.0 | 0.2.0 with `--no-shared-effects` | With erasure and history files |
|---|---|---|
| 8.7, 15.5, 15.8 | 11.5, 18.4, 17.3 | 22.5, 24.5, 23.7 |

So dropping shared effects cost 1.5 to 3 µs. One pair of profiles, at 19.1 and 26.0 µs, shows where the rest went:

| Part | 0.2.0 without shared effects | Now |
|---|---|---|
| The rules. An address's SHA-256 is about 0.5 of the rise; seen times were not taken apart | 6.2 | 7.7 |
| The disk's thread. Now 2.3 of it writes history files | 1.0 | 4.0 |
| Encoding the log's history on the loop | Not taken apart | 0.8 |
| The compilers | 5.0 | 6.3 |

The parser is about 5% of a backfill, and no table operation is over 3%. Neither was changed.
