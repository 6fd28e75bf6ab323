# Packed tables or RocksDB

## Problem

Memory fills before CPU does. A machine has 4 GiB a core and 8 GiB of disk, so a store on disk might hold more per
machine, and would spare us writing tables and checkpoints. Is that worth its CPU?

## How it was measured

`experiments/rocksdb` runs the product's rules over either store, with the same keys and records, on the test kit's
traffic: a backfill, then live events of which nine in ten are repeats, skewed towards busy people. Both end with the
same counts of identifiers, profiles and held pairs.

RocksDB 11.8 had its own log off, no compression, Bloom filters on files and memtables, hashed data blocks, batched
reads, and one sorted write for each 20,000 events. Held pairs and ops stayed outside it. The machine was a busy
32-core virtual one with no memory limit; 4 GiB is stood in for by a 2.5 GiB block cache. The last row has a cache a
fifth the size of the data and bypasses the system's cache, to show what holding more than memory costs.

## Result

CPU time for each event at one replica. "Thread" is the thread that runs the rules. "Process" adds compaction, and
garbage collection and compiling, some of which belongs to the traffic generator.

| Store | Identifiers | Backfill: thread / process | Live: thread / process | Bytes an identifier |
|---|---|---|---|---|
| Packed | 2 million | 2.3 / 6.5 µs | 0.73 / 0.94 µs | 68 in memory |
| Packed | 10 million | 2.2 / 2.9 µs | 0.75 / 1.0 µs | 68 in memory |
| RocksDB, all cached | 2 million | 22 / 29 µs | 14 / 16 µs | 75 in files |
| RocksDB, all cached | 10 million | 22 / 27 µs | 18 / 20 µs | 76–82 in files |
| RocksDB, a fifth cached | 2 million | 57 / 64 µs | 56 / 58 µs (first round) | 75 in files |

In a profile of the cached backfill, 59% of the thread's time was inside RocksDB's reads, 20% in its writes, 14% in the
experiment's glue and 6% in the rules.

## Choice

Packed tables. With three replicas RocksDB's best case is about 20,000 live events per CPU-second before any parsing or
replication, so 3 million a second would take 150–180 cores for the store alone, against under ten. Beyond memory it
is slower again, and that is the only case in which it holds more.

We had expected RocksDB to take less room, since it has no empty slots. It took more: each small index entry carries
its own key and bookkeeping, and old versions wait for compaction. A repeat is its worst kind of work: raising one mark
writes the whole profile again.

Not tried: plain tables with a hashed memtable, a row cache, merge operators for marks, and compression. They might
narrow the gap, but it is twentyfold.

What we gave up: a node holds only what fits in memory, and a restart reads the whole checkpoint, at 110–230 ns an
identifier plus the disk.
