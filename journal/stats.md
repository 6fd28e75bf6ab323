# A tenant's stats

## The problem

A trial of 0.5.1 as a new user found totals and hotspots, but no counts by type, size or reason for holding. Such counts
must be exact at one position, for a spread tenant too. They may neither pause writes nor slow them while nobody asks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The rules keep counters | An answer is free, but every merge, split and respelling pays. Existing tenants need a count anyway, and the checkpoint a new format |
| A walk like that of a sweep | Each page is at another position, so the sum is exact at none |
| Count an export | An export pauses the tenant while it pins the slices. It puts whole profiles aside, fails beyond 128 MiB of those, and lacks held pairs. Its rests would also put off the tenant's lookups of members |
| Slices keep each epoch's differences until the home names an epoch | It never has to start again, but needs a second round and a hook at the end of each write set |
| A survey that a write cannot overtake, begun without a pause | Chosen |

## The design

- `RecordSurvey` watches writes as a checkpoint does. A write ahead of its cursor has the old record counted first, so it keeps only keys.
  While no count runs, the write path has no new instruction.
- The home's leader takes its position and view between two changes, and asks each slice's leader to begin at exactly its epoch. The
  request leaves before the slice's next write set exists, and that must still be committed. A request that is overtaken all the same
  fails the count, and the next call begins another. There is no pause to fall back on.
- A home runs one count of a tenant at a time. A call waits for one that is at least at the position of its arrival, so for two at most.
- All counts on a loop share one step of about 12,000 records and members, followed by a millisecond's rest. They are not charged to the
  `ReadMeter`, which would refuse the tenant's lookups of members for as long as the count ran.
- A count can outlast a call. The result is kept for 30 seconds, and the 429 names the `at_least` that will get it. The clients always
  send one, so that their plain retries end.
- Senders can invent types without end. Keeping the 1,000 first by name, and not the most frequent, makes the slices' lists add up exactly.

## Measured

Three nodes shared six cores of a busy machine, and each row is one cluster. One sender linked 20 people a request, and one reader
looked up members, each waiting for its answers. Times are in ms, as median and 99th percentile over 5 seconds.

| Tenant | Four counts | Writes, with no caller and with 100 | Lookups, the same | The 100 callers' median |
|---|---|---|---|---|
| 10,000 identifiers | 14 to 49 | | | |
| 10.3 million, whole | 1,704 to 1,819 | 1.3 to 2.1 and 4.7 to 6.6; 1.7 and 5.7 | 0.6 to 0.9 and 2.2 to 4.1; 1.1 and 4.5 | 3,768 |
| 10.3 million, on 6 shards | 580 to 668 | 5.4 to 5.5 and 9.3 to 12.9; 7.1 and 15.1 | 0.6 to 0.7 and 3.8 to 4.8; 1.3 and 5.5 | 1,198 |

The 204 calls to the whole tenant shared 4 counts, and the 532 to the spread one 10. No call failed. A tenant that has not changed
answers in 2 ms. A count takes about 1,100 steps, so most of its time is rest. The sums equalled the tenant's totals each time.

On four nodes, one of which was killed, a whole and a spread tenant took only new pairs, so that a position fixed the counts. All 973
answers were exact, and no call failed. Beside nodes of 0.5.1 the call answers 409 and names the finalize, while those nodes answer 404.

## A wrong guess

I took the home's slice of giants for one like any other. Its table of pairs has the erasures' records, and 21 of the simulator's
first 44 seeds failed on that, after all scripted tests had passed.

## Tests

The simulator's clients ask for stats under all its faults, and the checker compares each answer with the model. The planted bug is
`stats-count-later-writes`. `StatsTest` has counts of many steps, many callers, a move, and level 2.
