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

A first benchmark was too much for its time limit, and no run finished. The second had three alternating runs of 6e9c10da with and
without these changes, on three nodes. Four benchmarks shared 32 EPYC cores, and the runs are short and include the compiler. Figures are µs of
server CPU an event.

| | Without | With | Valkey |
|---|---|---|---|
| Full batches of the real mix, backfill, answers unchecked | 25.5, 30.2, 29.3 | 23.2, 20.9, 22.3 | 38.3, 38.5, 44.2 |
| The same, steady | 18.7, 20.1, 20.7 | 18.0, 17.8, 18.6 | 15.6, 13.4, 16.4 |
| Field traffic, plain, at 100,000 a second | 22.2, 20.5, 21.9 | 20.5, 21.1, 20.7 | |
| Its parser thread | 1.03, 0.93, 0.99 | 0.69, 0.66, 0.70 | |
| Field traffic, real | 21.2, 22.6, 21.3 | 21.0, 21.7, 22.3 | |

A backfill is 1.7 times Valkey, against an aim of 2, and steady batches 0.87, against 1. The field totals show no gain beyond the noise.

Five of the six runs of the last row reported wrong answers, on both builds, and the script kept no details. It had cut the backfill off
after 25 s, and the driver then expects people who were never sent. A backfill that was cut short on purpose gave the same verdict, and
five runs after whole backfills were right. So that is the likely cause, and the row should be measured again.

## Restarts

`--warm-up` could go if the AOT cache did as well. Three nodes of two cores took 100,000 events a second on a busy machine, and were
restarted in turn, each way twice. All had the cache.

| | Seconds until caught up | Slowest write from the start until 20 s after that, ms |
|---|---|---|
| The cache alone | 19, 42 | 900, 2,043 |
| With `--warm-up 20` | 64, 72 | 520, 1,692 |

Neither keeps 250 ms, and two runs each do not show that they are equal. So the option stays.

The warm-up is [now the default](warm-rejoin.md).

## A later profile of full batches

The loops took 70% of the nodes' time without the compiler, the HTTP threads 19%, and the disk's 11%. New links were a third of the loop.

A quarter of the HTTP thread went to exceptions. A replayed file's tenants have no phone region, and libphonenumber throws for each national number. Such numbers are now refused before it.
These are ns an event, from three alternating runs of the parser alone.

| | Before | After |
|---|---|---|
| A cookie and a national number, without a region | 6,143, 6,384, 5,477 | 220, 220, 227 |
| Segment's format, with other names ruled out by two letters | 2,035, 2,070, 1,898 | 1,848, 1,849, 1,882 |

Jackson needs a third of that time for the tokens alone. A seventh of ours is a first pass over the body, which finds the key before any event is read. In field traffic the parser's 1.0 µs
has no part over 0.2. A number that is impossible in its tenant's region still costs up to 20 µs, in the library.

Full batches were then timed beside Valkey, two of each at once on 32 EPYC cores, with six cores for three servers. The file has 24 tenants, a backfill of 600,000 events,
and then a million steady ones. idgraph replayed it five times, into new tenants, and its answers were not checked. Its tenants had no phone region, so it left half of the phones out, and Valkey normalises nothing.

| µs an event, with the compiler | First pass | Fourth | Fifth | Valkey | Fifth pass against Valkey |
|---|---|---|---|---|---|
| Backfill | 65.4, 68.1 | 16.5, 19.4 | 19.8, 20.4 | 44.9, 45.5 | 2.2 times |
| Steady | 32.4, 32.3 | 15.9, 14.2 | 12.9, 15.0 | 12.7, 12.0 | **0.89 times** |

So a warm backfill reaches the aim in these two runs, and a cold one has 0.7 times. Steady traffic still misses it. No earlier build ran beside these, so they show no change's gain.

In field traffic at 120,000 a second, two clusters of the real mix cost 18.7 and 19.1 µs, beside two of the plain one at 19.7 and 19.4. Without the compiler that is 15.3 and 16.0, against 16.7.
Every answer was right. The rate is low, so fixed costs weigh much.
