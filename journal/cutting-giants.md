# Cutting a giant without moving it

## Problem

A dense profile of 50,000, cut and joined ten times a second, missed its goal on one shard, and when spread it could fall
seconds behind. We did not know whether that was a regression. On a machine at a load of 7, release 0.1.0 gave 54 and 68 ms at
p99, so it was not: the storm had no slack. A profile of the loop showed each cut and join costing every replica 25 ms, or 35
when spread. The client waits for the cut, a lookup and the join in turn, so on a machine two or three times slower a round
no longer fits in its 100 ms, and the delay adds up.

Of the 25 ms, the search was 4. The rest copied one half out and back, rebuilt its lists and hashes, and moved 25,000 index
entries twice.

## Options

| Option | Result |
|---|---|
| Make the neighbour lists during the cut, and copy them in order during the join | Built. The rules alone took 17 ms a round against 16, and in the storm, at a load of 17, the spread cut fell 1.2 s behind. The copying is bound by memory, whatever its order. [An earlier try](connectivity.md) had found the same. Taken out |
| One mutation for a moved index entry, in place of two | Kept, since every merge gains a third of its index bytes. It does not touch the copying |
| Giants off the heap | Not built. It would shorten the collector's pauses, but the storm's 14 seconds held only 70 ms of them a node |
| Any number of labelled pieces in one arena | Not built. Every operation would have to work on a piece that shares its arrays, including cuts, compaction and shrinking below the giant line |
| Two pieces in one record, separated before anything but growth | Chosen |

## Choice

A cut that leaves exactly two giants sets a bit for each member of one. The two *twins* share the arrays, the record and the
handle. Links, holds and reads work on a twin as they are. Anything that could take a link from one, or pour it into a larger
profile, first does the copy that the cut put off. So the worst case costs what every case did before.

The pairing is stored. Dropping it at a checkpoint would have been simpler, but a restored replica would then join the halves in
another order than its peers, and later give their pieces other IDs.

For the same reason twins must not appear while a log of 0.1.0 is replayed: its slices already hold the handles that the copy
gave. They are switched on by an entry that the leader commits when it first sees a giant. `ReplayTest` holds the rules without
that entry to checksums made on 0.1.0.

## Result

`RulesBenchmark splits`, in milliseconds of thread CPU time at the median, on a shared machine:

| Shape | Cut before | Cut now | Join before | Join now |
|---|---|---|---|---|
| Chain | 3.8 | 1.6 | 4.3 | 0.45 |
| Ring | 4.0 | 2.3 | 4.5 | 0.39 |
| Two stars | 3.5 | 1.4 | 4.1 | 0.43 |
| Dense halves | 11.2 | 5.7 | 5.1 | 0.39 |

The copy had laid each half out in the order of the search, and without it the dense search waited for memory: 7.5 ms. Touching
the lists of the next 32 members together gave the 5.7. What remains is the search, and the list of moved identifiers that the
change feed must have.

In the storm, at a load of 21, the dense cut's p99 was 33 ms on one shard and 41 ms spread.
