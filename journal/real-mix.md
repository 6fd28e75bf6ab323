# Writes of a real mix

## Problem

The default mix flatters the server: every visit has ten events, every event names the same identifiers, and nothing needs
normalising. A study of the cost had put a write at over 9 µs, against an estimated floor of 2, and full batches of new links
as the widest gap to Valkey. The aims were a real mix at most a fifth dearer than the default, a backfill at half of Valkey's
cost, and steady full batches at the same cost. **None of the three is shown yet.**

## The mix

`bench --mix real` has event IDs. Of its visits 40% have one event, and the rest follow a Pareto law up to 500, with a mean of ten
over all. 30% are anonymous. Of the others a quarter sign in late, 35% give an email as typed, and 10% a phone too. A fifth of the
events name only the cookie. The shares are guesses, and not from a trace. Every answer is checked, except when a dump is
replayed with `--file`, whose model does not normalise.

## Where a write's time went

One profile of the varied mix on three busy cores of a Xeon had 12.1 µs an event without the compiler. The rules took 4.6, of
which new links took 1.5. The parser took 1.4, the disk's thread 0.85, the history 0.7, and `RecentLinks` 0.37. Sockets, calls, Raft
and checkpoints were many small pieces, and we changed none of them.

| Change | Effect |
|---|---|
| [New links edit the packed record](plain-links.md) | About 30% off the rules in a backfill |
| Field names, times and tenants are read from whole words | The parser takes 0.88 to 0.93 of its time |
| With that, a UUID or digest is checked, delimited and packed in one pass | 0.71, from 827 to 542 ns an event |
| A smaller cache of hashed emails, which allocates nothing | 0.99, so no gain |
| `RecentLinks` keeps its open blocks as bytes, and is prefetched | Not measured apart |
| The rules tell the history an event's last positions, and the cache of repeats its members | Not measured apart |

The parser's figures are from 20 or more alternating rounds in one JVM. Segment's format has only the gains in normalising, and
took about 1,800 ns for 424 bytes.

## Not built

- **The log of events as references into Raft's log.** Keeping no log at all had saved 5%, and references would save at most 0.3 µs.
  They would tie the history to purges, checkpoints and joined parts.
- **Buffering `RecentLinks` over tenants.** Every digest and checkpoint would have to flush it.
- **`Long.compress` for varints and hex digits.** It is slow on a processor without BMI2.
- **[A cold third replica](../experiments/cold-replica).**

## Results

Four benchmarks shared 32 EPYC cores, whose host withheld up to 15% of them. It was too much for the time allowed, and no run
finished. These parts of four alternating runs did. They are full batches of the real mix for 24 tenants on three nodes, in µs of
server CPU an event with the compiler's, in successive passes. Valkey took the same file beside them.

| Run | Build | Backfill | Steady | Valkey |
|---|---|---|---|---|
| 1 | Without these changes | 80, 41 | 49, 39 | Backfill 58 |
| 2 | With | 59, 36, 37 | 40, 32, 21 | Steady 20 |
| 3 | Without | 71, 36, 34, 48 | 37, 25, 22 | Backfill 48 |
| 4 | With | 54, 29, 30, 23 | 33, 20, 17, 16 | Steady 17 |

The host grew quieter from run to run, which favours the later build. The two mixes were not compared. On six Xeon cores, one run of
the real mix at 110,000 a second with 24 spread tenants took 15.4 µs without the compiler, and had an ack p99 of 646 ms.

## Restarts

`--warm-up` could go if the AOT cache did as well. Three nodes of two cores took 100,000 events a second on a busy machine, and were
restarted in turn, each way twice. All had the cache.

| | Seconds until caught up | Slowest write from the start until 20 s after that, ms |
|---|---|---|
| The cache alone | 19, 42 | 900, 2,043 |
| With `--warm-up 20` | 64, 72 | 520, 1,692 |

Neither keeps 250 ms, and two runs each do not show that they are equal. So the option stays.
