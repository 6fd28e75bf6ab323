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

## Wrong guesses

- The first cache shed its excess only when something new came in. The property test showed that the profiles of the last event
  then stayed over the limit, so unpinning sheds it too.
- Tenants' own objects used to be measured as their sizes less the tables'. Packing changes a table without its tenant's knowledge,
  and the difference would have counted as heap for ever. They are now summed directly.
- Small changes to the counts broke `aStarThatGrewInOneBurstCanBeBlocked`, which had passed only by where its last batch happened
  to end. So links now count against the block reserve from their admission (`UnweighedLinks`).
