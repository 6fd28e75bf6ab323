# Large profiles are a cache

## The problem

In 0.6.0 a profile of over 64 members became a Java object for good, and any record of over 2 KiB was an array on the heap. Admission
looked at the heap only after the commit. So three kinds of ordinary request ran every replica out of heap, and the log did it again
after a restart: see [the bug](bugs/entries-exhaust-the-heap.md).

## Options

| Option | Judgement |
|---|---|
| Charge each write for the heap that it may add | Not built. A link can add 3 KB and an unlink half of a giant, so the worst case refuses ordinary traffic. It cannot help a log that is already committed, or repair |
| Keep a profile as bytes once the heap is short (0.6.0's `staysBytes`, applied to all) | Not built. Bytes of over 2 KiB were on the heap too, and what came first would keep the heap for ever. A repeat also took another path through the rules on a replica that was short of heap |
| Compact a giant at each split while the heap is short | Not built. It mends one of the three, and makes a split cost the whole profile |
| Objects are a bounded cache, and all bytes lie off the heap | Chosen. The bound holds whatever the log has, and no format changes |
| The same, with no limit on how many giants a node admits | Dropped on paper. One request of 1,000 lookups could unpack 1,000 giants in one task, and one event needs 16 at once |

## How it works

- `LongRecords` keeps long records in parts of 2 KiB, in two ordinary tables, which keep themselves dense.
- `ObjectCache` packs live profiles into those when it is over its limit. That is no write: scans, digests and other threads' reads
  cannot tell. It relies only on what checkpoints rely on, that a profile acts alike after it was written and read.
- An event pins its profiles. It may pause only while other paused events pin little, or else thirty tenants that each split a
  giant would hold thirty copies.
- A profile of up to 1,024 members counts as its packed size, cached or not. The cache gets half of the room that is free, so it
  shrinks to nothing as a node fills. When it is full, only one newcomer in 32 stays, so that the others die young.
- A giant counts as an object without holes, cached or not, and links are still refused before giants fill half of the heap. So
  they leave it only after splits, repair or a restart with a smaller heap.

## What it costs

Microseconds for one link to a random profile, as the best of five rounds of `Rules.decide` on a busy machine. Each cell has two
runs. The small cache is 20 MiB, for a million cookies of 36 characters.

| Members | Link | 0.6.0 | All cached | Small cache |
|---|---|---|---|---|
| 5 | repeat | 0.47, 0.48 | 0.49, 0.51 | 0.47, 0.54 |
| 5 | new | 1.8, 1.8 | 1.7, 1.7 | 1.7, 1.3 |
| 55 | repeat | 1.2, 1.4 | 1.2, 1.5 | 1.1, 1.0 |
| 55 | new | 3.5, 3.8 | 3.5, 4.0 | 3.3, 3.5 |
| 100 | repeat | 2.9, 2.7 | 2.7, 2.7 | 18, 15 |
| 100 | new | 5.1, 4.4 | 5.0, 4.9 | 25, 26 |
| 900 | repeat | 5.8, 5.0 | 3.8, 4.8 | 122, 133 |
| 900 | new | 5.6, 4.4 | 5.7, 4.3 | 151, 162 |

0.6.0 refused links once such profiles took half of the heap. The cache holds up to a quarter, so between the two this release is
slower, and beyond them it goes on.

## Wrong guesses

- The first cache shed its excess only when something new came in. The property test showed that the profiles of the last event
  then stayed over the limit, so unpinning sheds it too.
- Tenants' own objects used to be measured as their sizes less the tables'. Packing changes a table without its tenant's knowledge,
  and the difference would have counted as heap for ever. They are now summed directly.
- Small changes to the counts broke `aStarThatGrewInOneBurstCanBeBlocked`, which had passed only by where its last batch happened
  to end. So links now count against the block reserve from their admission (`UnweighedLinks`).
- Profiles were not all that a log can put on the heap. A search for the rest found [the blocklist](bugs/blocklist-exhausts-the-heap.md).
- A giant first counted with its arrays' real slack. With 250,000 identifiers of 500 bytes, one link grew an array by 40 MB, which took
  the tenant's room for retractions at a stroke. The identifiers now count with the usual slack.

## What it leaves open

New nodes still do not relieve a tenant's giants, which stay at its home, count against three heaps, and are copied with one shard. Not
counting them was the last option above. `RoomTest.newNodesHelpATenantThatFillsTheHeapWithGiants` is still expected to fail.
