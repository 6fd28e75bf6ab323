# Repeats keep exact marks

## Problem

Nine events in ten repeat a recent link, and only raise its marks and seen times. A profile of 0.5.1 on three nodes at 200,000 events a second, all
tenants whole, gave "repeats and look-ahead" 1.48 µs of 12.4, against an estimated roofline of 0.15. A spread tenant's repeat cost two questions and a
mutation on top. Prototypes that left work out gave these bounds, in turns within running nodes. None kept marks.

| Left out | Against the base: median (best to worst) |
|---|---|
| Repeats' work on profiles. They still enter the log and `RecentLinks` | 0.89 (0.85 to 0.93) |
| Those two as well | 0.79 (0.74 to 0.87) |
| The same, with an estimate of the cost of writing exact marks back | 0.80 (0.77 to 0.83) |

The plan was *quiet repeats*: one within the half hour of its mark writes nothing. A cut then rounds the mark up to the end of that half hour, but not
past the tenant's latest time. Four properties had to hold.

1. No redelivery undoes a retraction, block or erasure.
2. A link dated after an unlink's receipt, and after all of its pair's earlier links, links.
3. Nothing expires early.
4. The table of recent links changes no result.

## Rounded marks cannot keep the first two

This is an argument, and the design was not built. Take two logs, in which pairs X and Y were linked earlier in the same half hour.

| | First log | Second log |
|---|---|---|
| 1 | A repeat of **X**, dated R + 5 ms | A repeat of **Y**, dated R + 5 ms |
| 2 | An unlink of X, which another gateway received at R | The same |
| 3 | A link of X, dated R + 5 ms | The same |

A quiet repeat leaves nothing but the tenant's latest time, so both logs have one state before the third entry. That is a redelivery in the first, and
must be stale. In the second it is dated after the unlink's receipt, and must link. `RecentLinks` tells them apart only if links have IDs.

Nor is it a race of milliseconds only. A sender whose clock is 59 seconds fast counts as right, and widens it to a minute for the whole tenant. An import
by person has the tenant's latest time far ahead, so a link within half an hour after its own dated unlink would stay apart, in silence. Making only
repeats quiet that are a minute older than their receipt closes the first gap, and leaves live traffic nothing to gain.

## Options with exact marks

| Option | Result |
|---|---|
| A table has the latest time, and writes it back later | Not built. Each repeat still writes one random cache line on each replica, and writing through adds only one more, whose miss overlaps. Checkpoints, digests, `links`, sweeps and the rate of hubs would all have to flush it first. For a spread tenant the slices would hold no prefix |
| One flat pass over an entry, before the tenants' queues | Not built. Each tenant must still take positions, log its events and answer in order, so no job would go. The look-ahead already probes 64 events of many tenants at once |
| Hints, which lead to the profile's cell (0.5.1) | The members and edges are searched for each repeat: 0.3 of a hinted repeat's 0.47 µs in a profile of the whole mix |
| **A cache that has the places of the marks** | Kept for whole tenants |
| **The home's leader remembers the slices' answers** | Kept for spread tenants |

### Whole tenants

`RepeatCache` maps a link's two hashes to its cell, members and edges. A repeat then reads one line of the cache, one generation and the record's head.
Any rewrite, move or deletion raises the generation of the record's key, so nothing has to know which links a cut concerns. The flags that can send a link to the
rules are read from the record each time.

The identifiers are no longer compared. An entry has 63 bits of a hash with the tenant's secret key, and 32 of another. So a link that is no repeat
passes for one with a chance under 2^-90, and under 2^-60 for a sender who aims at the public hash. One hash of 64 bits, which also chose the line,
would have lost a link about every four months at the brief's rate, by arithmetic.

An entry is twice a hint's size, and a line has two where it had four. So the cache may take an eighth of the tables' memory in place of a sixteenth.

`ApplyBenchmark` ran both builds at the same time on the same two cores. Figures are ns an event on one replica, in the last rounds.

| | Hints | Cache |
|---|---|---|
| `field` | 1,358, 1,395, 1,382 | 1,220, 1,353, 1,304 |
| `field`, and the tenant's hasher and clock fetched with its row | 1,753, 1,735, 1,834 | 1,636, 1,686, 1,697 |
| `varied`, the same | 2,490, 2,444, 1,896 | 2,298, 2,105, 1,975 |
| The backfill before `field`, in both runs | 2,891, 2,848; 3,376, 3,835 | 2,666, 2,919; 3,345, 3,858 |

**That is about 6%, or 0.3 µs a whole event over three replicas. We had guessed 0.9.** Of the replica's remaining 1.57 µs under the profiler, 0.35 was for repeats: hashing
and probing 0.17, raising 0.13, and the index for unknown ones 0.05. So even repeats that cost nothing would save only a fifth more of this stage.
New links took 0.46, and the rest went to each tenant's job, log and results.

### Spread tenants

`experiments/known-repeats` was dropped as unsafe and too small a gain. `KnownRepeats` is its safe form, in the same cache. The leader drafts only the
events that it does not know, and puts the known ones into the entry just as a slice would have. So no format changes, and it runs at level 2.

| It could be wrong if | So |
|---|---|
| An epoch has reshaped the profile | The leader forgets the profile from each write set. `CatchUp` covers epochs that run after the screening |
| That happened while the answer was on its way | Such an answer is not remembered |
| Another event of the epoch reads the profile | The repeat goes to the rules |
| The rules then need the record of an old retraction | A link whose pairs have any record is not remembered |
| A later day or a sender's word confirms the pair | The day is part of the hash, and a confirmed link is always asked about |
| Anything but an epoch of events has run | All is forgotten |

`EpochBenchmark` with 200,000 people ran with and without it at the same time. It knew 73 to 76% of the events, and 87% are settled.

| ns an event | Plan | Answer | All, with three runs and applies |
|---|---|---|---|
| Without | 409, 380, 391, 366 | 478, 441, 475, 451 | 4,234, 3,902, 4,120, 3,883 |
| With | 408, 381, 407, 359 | 121, 104, 123, 105 | 3,719, 3,649, 3,856, 3,599 |

That is 0.33 µs of a spread event, where quiet repeats were estimated at 2. Marks still travel in write sets: on six nodes at 130,000 events a second, raising
them took about 0.3 µs of a spread event, and fetching their records about as much again.

**It loses where a helper drafts.** One tenant of 24 slices with short visits, flat out, saved 252,000 and 257,000 events a second with it, and 274,000 and 298,000 without.
Screening and learning took 0.35 µs of the home's loop, which is that tenant's limit, and saved only the helper's time. So such epochs are not screened.

## Checks

`RepeatPropertiesTest` has the four properties, to the millisecond, for a whole and a spread tenant against one with no cache. It empties the caches at random.
The simulator had hardly met a repeat: 422 of 18,912 links in 24 seeds were settled, and 9 were known. Half its clients now have a visitor, which makes that 895 and 160.

| Planted bug | Caught by |
|---|---|
| An entry outlives a move, or a rewrite, of its record | Simulator seeds 2 and 177, before the visitors |
| A cached repeat raises no marks | Seed 89, by the checker, before the visitors |
| A known repeat outlives a reshaping, or stays settled in a profile that is read | Seed 3 |
| An overtaken answer is remembered | None of 150 seeds, and nor our first two tests of it: a link that comes to the full rules rewrites the profile, which hides the fault. It shows only if the members get other numbers |

Two nodes of this build and one of 0.5.1 took six spread tenants' traffic at level 2, with leaders of both releases. `bench` found every answer right, and the replicas compared equal.
It does not read marks, so it would not notice a wrong one.
