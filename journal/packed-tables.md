# Packed tables

## Problem

The full job leaves each copy of an identifier 191 bytes of memory for everything, and the aim is at most 100 resident.
Every replica runs every event, so time in the tables counts three times. A table must also be walked by range while it
changes (checkpoints, moves between shards), must work when it holds only a fiftieth of the key space, and must cost
almost nothing for each of 2,400 small tenants.

Figures are from `experiments/rocksdb/run`, on a 32-core EPYC virtual machine that other work kept busy. A cache miss
took 200 ns there, and the same run varied by about 20%.

## The layout

- **One multimap** from a 48-bit key to a 46-bit value serves all five tables. In the index the value is a profile's
  handle; elsewhere it is the address of a record.
- **The top bits of a key choose a segment, and the low bits a place in it.** Segments cover ranges, so a cursor can
  walk them. Keeping entries in key order would have been simpler to walk, but a slice that holds a narrow range would
  crowd into one corner. A segment grows by a quarter and splits at 16 pages: with even hashes, pages that only split
  would all be half empty at the same moment.
- **Records sit in cells by size, and the last cell moves into a hole.** Free lists were rejected on paper: in a backfill
  all profiles outgrow each size together, and would leave every smaller size nearly empty but not free.
- **Pages come from the C library** in chunks marked for huge pages. A Java `Arena` zeroes a chunk, and so makes it
  resident in small pages, before huge ones can be asked for. A table starts with 256 bytes.

## What was tried

The first multimap was linear probing in hash order, 78–88% full. It was compact, and we expected it to be fast because
a search touches one or two cache lines. It was not: about half of a backfill went on mispredicted loops and shifting
entries along. It was replaced by groups of five entries in one cache line, compared without a branch, 58–72% full.
[Speed](speed.md#the-rules) has the later change to tags, and to 78%.

| | ordered probing | groups |
|---|---|---|
| Insert, in cache, growth included | 150–200 ns | 83–86 ns |
| Insert among 8 million | 395 ns | 214 ns |
| Find among 8 million, alone | 136 ns | 142 ns |
| The same, touched ahead 64 at a time | 58 ns | 47 ns |
| Bytes an entry | 15.3 | 19.9 |
| Bytes an identifier, all tables | 61 | 68 |

- **A restore took 4,200 ns an identifier.** A scan gave out entries in slot order, so they all landed at the start of
  the new table while it was small, in one long run. Shuffling each step brought that to 700 ns, groups to about 350,
  and announcing each step's size, so that the table grows once, to 110–230.
- **We suspected the bounds checks of `MemorySegment`.** A copy of the code on `Unsafe` found an entry in 20 ns instead
  of 24, and whole runs did not differ. The checked form stays.
- **Touching ahead.** Java has no prefetch instruction, so a tight loop loads one word from each place that the next 32
  events will need. Alternating variants batch by batch in one process, one or two lines a group, three or four a
  record, and 16, 32 or 64 events were all within 5% of one another. Not touching records cost 18%.
- **What a scan holds** was first on the Java heap. A shard's checkpoint opens a scan on every tenant and reads them one
  after another, so by arithmetic a slow disk could fill the heap. It now lives in the pool, and a checkpoint need not
  copy a profile for a repeat, because replaying the log gives the same marks. That variant was dropped; `speed.md` says why.

## Result

The rules and tables together, on one thread:

| Identifiers | Bytes each | Backfill, ns an event | Live, ns an event | Checkpoint bytes | Scan, ns | Restore, ns |
|---|---|---|---|---|---|---|
| 2 million | 68 | 2,350 | 730 | 48 | 350 | 230 |
| 10 million | 68 | 2,210 | 750 | 48 | 140 | 110 |
| 20 million | 68 | 2,050 | 790 | 49 | 220 | 130 |

The last three columns are for each identifier. The smallest run includes the most time before compilation. The whole
process was 1.6 GB resident at 21 million identifiers, 79 bytes each. People with nine pairs and one merged-away ID
each take 84 bytes an identifier, which `MemoryBudgetTest` holds under 85.

A repeat still costs far more than the 100 ns first guessed. Over a quarter of live time is waiting for three dependent
loads (index, slot, record), and no other item is above 5%.

Freed pages are used again but are not given back to the system while the node runs.
