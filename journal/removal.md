# Removing identifiers without reading more

## Problem

An event reads its identifiers' index entries, their profiles and its own pairs. A spread tenant's epochs rest on that: two rounds fetch it,
and a draft that missed an epoch is caught up from that epoch's write sets. A removal seems to need far more. Its held pairs lie
under keys that cannot be searched by one end, each partner's profile lists it, and a blocked hub has millions of both. Its merged-away
IDs and its retracted pairs cannot be found from it at all.

## Held pairs

Weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Two more rounds, for the pairs and the partners | A missed epoch can add a partner, so such epochs could not overlap. A hub's read set has no bound, so it needs a second way as well |
| A mutation that makes each slice search its tables | Seconds for each hub, in which the tenant cannot be read. A partner whose own list has overflowed cannot be corrected |
| A list of departed identifiers at the home | A sweep makes it as long as it likes |
| **Leave them, and let a record tell that it is dead** | |

A pair's record notes the age that was next when it was written. Ages are never reused, so the pair is *dead* if an end is missing or
younger than that. The rules have both ends in hand anyway; a listing of held pairs looks them up. Nothing is noted until a tenant's first
removal, whose age stands in for all older records. So a removal is an ordinary event, in ordinary overlapping epochs and lanes, and the
planner did not change but for floors, which come with the index entries.

Dead pairs still hold text and memory. A removal queues those that its profile lists, and a *tidying* step, which takes no position, reads each
once; reading is what puts a record right. Subtracting the queue keeps the tenant's count exact. A hub's pairs, and any beyond 1 MiB of queue, wait
for a sweep: 200,000 took 9 s on three nodes, at the sweep's pace, after an erasure that was acknowledged in 14 ms.

The price is that erased text outlives its erasure by a moment, so a purge waits for `Home.scrubbedThrough`. That runs one step behind the
tidying, since the home keeps a step's write sets, which name the pairs, until the next.

## Retracted pairs

The [plan](seen-times.md) was to walk the pair table at each purge. Instead a retracted pair is named by its ends' fingerprints from the start, since
nothing ever shows one. Only an earlier release's need a walk, once. It also turned out that the rules need no floor to judge a pair: a link that
counts is above its ends' floors and horizons, and so above any mark that they have voided.

One gap is left. A pair that was unlinked before one end was erased counts as a partner of the other end until it is next read, or falls below a horizon.

A fingerprint is the index key and 80 bits of keyed SHA-256. The tables' own hashes would be faster, but the log shows fingerprints to anybody with
a read key, and those hashes are not made to keep their seed secret. We first went on remembering events by their text. Then a redelivery that is
logged with a stand-in is a new event to `tenant recover`, and runs again. They now go by fingerprints, and the model test replays every log with its
stand-ins. An event that 0.2.0 saved, redelivered after an erasure and then replayed, still has that fault.

## Merged-away IDs

The plan was to do nothing: an ID whose owner cannot be found is gone. But its record would stay for ever, one for each cookie that ever signed in, and a
mirror must be told which IDs a split sends elsewhere. So a member lists the IDs that it owns. Generated people still take 75 bytes an identifier. Our first
encoding, with two counts, broke the test of 92 bytes by 0.08.

A member that is cut off and joined for ever gains an ID each time, and each cut must list them all. The 10,000th round takes 35 µs, and is
charged as work. We did not cap the list, which would make mirrors wrong.

## What a slice must know

Three numbers that only rise, sent to every slice in the write set that raises one, and copied with any range that moves:

| Number | For |
|---|---|
| The position of the last removal | A missing entry proves absence only from there. Every slice gets it, since an identifier can come and go within one epoch |
| The highest ID that is gone | An ID without a record is gone if it is no higher, and otherwise unknown. Asking the home would give an answer for another position |
| The time below which no repeat is settled | Horizons, and the floors of identifiers that have come back |

For the third we first meant to pass the horizon to every planner, helper and lane. But a sweep knows its horizon before its first expiry, so its opening
step tells the slices, and nothing else needs to know. A whole tenant's repeat pays one comparison, with a field beside its position.

## Sweeps

The present is the [clock that most nodes agree on](../docs/operations.md#clocks), not a new round among the home's three. With one wrong clock they are the
same within a second; with three that disagree, nothing expires.

`ChurnBenchmark` let 17.3 million cookies through three nodes of 512 MiB, about eleven times what they hold, with 780,000 identifiers live. The
machine was busy with other work, so the CPU figures are high.

| | When first filled | Highest afterwards |
|---|---|---|
| Tables | 102 MB | 115 MB. The last 4 came with numbers that outgrew three bytes, we think |
| The process | 365 MB | 467 MB |
| Checkpoints | None yet | 83 MB |
| The log | 52 MB | 1,864 MB, and then it fell back: its limit is 2 GiB |
| Tenants' history | 58 MB | 971 MB |

So memory levels off within 1.3 times, and so does the part of the disk that depends on the data. The disk as a whole does not at this size, since
the log and the history have fixed allowances.

| Server CPU for an expired cookie, three replicas | µs |
|---|---|
| A step ends at its first finding | 82 to 99 |
| Findings are gathered, up to 2,048; records are prefetched; fresh profiles are not unpacked | 30 to 34 |
| Writing that cookie once, in batches of 500 | 15 to 18 |
| Writing it ten times | 92 to 97 |
| The rules alone, one replica (`RulesBenchmark forgetting`): to expire it, and to pass over it | 2.6 to 2.9, and 0.15 to 0.19 |

Our wrong guess was that a step's fixed cost would not matter. With one identifier in twelve due, it made an entry or an epoch for every forty. Now the profile is
flat and mostly cache misses. A node spends a fifth of one core while it sweeps at full pace. The goal was a tenth of the CPU: that holds for a machine of two cores, and by
estimate about holds as a share of field traffic, whose cookie has ten events of 33 µs. As a share of this benchmark's own CPU it is missed, at 26% with ten
visits and 67% with one, since a removal does about what a creation does.

Field traffic, which forgets nothing, took 32.4 µs an event before (29.3 to 34.6) and 33.2 after (29.3 to 35.9), in four alternating runs on 8 quiet cores. That
cannot tell 2% from 5%.

## What the simulator found

- Tidying saved profiles as events do, so one could cross the giant line and get a new handle without a position. A reader then had an index entry and a missing record "at
  one position", which it takes for a proof of absence. 3 seeds in 3,000.
- A merge can move a due member behind a sweep's cursor. It then waited hours for the next sweep. Such a move now calls for another, after 3 s and 0.1 ms for each identifier.
