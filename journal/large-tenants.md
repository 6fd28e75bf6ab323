# What limits a large tenant

**Problem.** On twelve machines, one whole tenant's shard refused writes, and the p99 was 9 s. The guess was the rules'
single thread. Measurements of 0.5.1 (d057aa4d) on six shared cores showed three earlier limits: the write window
(see the entry on flow control), checkpoints at the wrong time, and late spreading. This entry has the last two.

## Checkpoints while a replica catches up

A replica was wiped while its tenant took 225,000 events a second.

| | Million identifiers | Seconds to catch up | Seconds with refusals | Events given up |
|---|---|---|---|---|
| 0.5.1 | 24, 28, 33 | 49, 87, 127 | 0, 54, 109 | 0, 2.3 and 10 million |
| A prototype that writes no checkpoint while behind | 29, 31, 36 | 45, 52, 65 | 0 | 0 |
| 0.5.1, at 300,000 a second | 27 | 73 | 7 | 0 |
| The prototype, likewise | 34 | 61 | 10 | 0 |

The prototype of the second row also capped a checkpoint's share of the loop, so that row is not this change alone.

1. The new replica wrote whole checkpoints while it was behind. The entries that it had yet to apply stay in the log, so
   each freed little and the next was due at once. Now a replica with over four segments to apply puts them off, while
   its disk has room for the log and for one and a half of its largest checkpoint. A checkpoint that a peer, a purge
   or a damaged file needs is never put off.
2. One run saved nothing for 17 s while an old checkpoint was copied: the log since it filled the room that a copy may
   pin. Now a source whose checkpoint pins over a quarter of that room writes a new one, and sends it as it grows. It
   falls back to the old one after 5 s, since a source that cannot write a checkpoint must still be able to give one.

Weighing a loop's share of the disk by its log's rate was considered and not built. The loops whose copies take long are
those with much state, which the share already follows.

| Not built | Why |
|---|---|
| Incremental checkpoints | Hashed keys dirty every page. They would save at most 43% of the disk's writes |
| Parallel rules | At most 1.4 times the steady rate, and profile IDs come from one counter |

## When a tenant is spread

0.5.1 spread a tenant at 35% of a node: 12 GB on a machine of 32 GiB, nine times an ordinary shard, which takes 40 minutes
to spread and 5 to restart. It chose the number of slices without the lookup table that spreading adds, so a tenant went to
10 slices and at once to 15.

A tenant is now spread from 2 GiB, or from the size of an ordinary shard on machines where that is more, and the count of
slices allows for the lookup table. At the brief's size that is 14 tenants.

Spreading for write load is gone. Flat out on loopback, one tenant took 502,000 events a second whole, and 359,000 to
476,000 on 2 to 8 slices: one home orders all of them, so slices add room and no speed. Heavy lookups still spread a tenant.
