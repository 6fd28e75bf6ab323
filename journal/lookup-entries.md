# An entry that holds the answer

## Problem

In 0.2.0 a spread tenant's lookup took a view from the home, then the index, then the profile: two to six messages. Half
of field traffic's lookups are for spread tenants, and a message costs more than a whole lookup does. A client could not
route them, since the index is placed by a secret hash, and the profile lies on another shard anyway.

## Where the entry lies

| Option | For | Against |
|---|---|---|
| Place the index by a published hash | One table | Every stored spread tenant's index moves. The hash must be of the text, which the rules hold packed, so each of an event's identifiers is unpacked and hashed on every replica. Clients could choose keys that collide |
| **A second table, for lookups alone** | The rules, the index and nine events in ten do not change. Old tenants and newly spread ones get it in the same way | Memory, and a write for each member of a changed profile |

Only the second was built. Its slot is 16 bits of SHA-256: every language has it, and an address shares its slot with
its hash for free. The other 112 bits are keyed. Letter case is folded, so a client needs next to nothing of the normaliser.

Entries are derived from an epoch's reshaped profiles when its write sets are made, not by hooks in the rules. So a
half-run epoch stores nothing new. A pointer is always safe, which makes every doubtful case easy: write one. A member
that goes from one giant to another is not listed anywhere, so its pointer goes stale, and the lookup asks the index.

## Copies or pointers

Both are in the product, since pointers are what large profiles get anyway: `--copy-profiles-up-to 0`.

Three alternating runs each on loopback, on 8 cores of a quiet machine, with routed `at_least` lookups and answers checked:

| | Copies | Pointers |
|---|---|---|
| Spread lookups alone, 12,000 a second on 9 nodes: µs each | 91, 86, 92 | 144, 146, 137 |
| Messages between nodes for each | 0.02 | 0.94 |
| Field traffic, 45,000 events a second on 6 nodes: µs an event | 49.0, 42.7, 42.9 | 49.2, 45.2, 48.4 |
| Its lookups' p99, ms | 5.7, 5.6, 5.4 | 5.8, 5.6, 5.9 |

Copies are the default. On so few nodes about half of the pointers lead to a replica on the same node, so a larger cluster
should widen the gap. Pointers also take the general read path, which was not tuned for them. The limit of 64 members is
that of the packed record; no other was timed.

A backfill, where every event changes a profile, is the worst case for writes. On a busy machine, in three alternating
runs of `./idgraph bench --traffic backfill --people 400000 --tenants 2 --partitions 4`, before the pages below:

| | Thousand events per CPU-second |
|---|---|
| No lookup table | 21.8, 24.0, 23.8 |
| Pointers | 19.9, 18.1, 18.1 |
| Copies | 18.8, 17.1, 17.2 |

So the table costs a spread backfill about a quarter of its rate, and copies only 5% more than pointers.

## Memory: a wrong guess

We guessed that an entry could be an ordinary record, at about 45 bytes. It took 50, of which 26 were its slot and its
header, and brought the tables of that backfill to 125.2 bytes an identifier. Now about twenty entries with like keys share
one record (`PagedTable`), and the tables take 102.4. Pages split in order of key, as in linear hashing. A client can
crowd a slot, so what does not fit in its page is kept by itself, and no page grows without bound.

With 20 million identifiers on four shards, one run on an overloaded machine, the three processes held 128 bytes for each
copy, the JVMs' own memory included, and grew by 81 for each copy added after the warm-up. At 2 million they grew by 155,
since the heap is still growing then; without the table that figure is 100.

## What a replica must know

A slice does not know the placement, nor that an epoch has left it alone. So a node keeps the home's views, and checks
its slice against them as reads always did. Three choices:

- **Any replica of the home gives proofs.** It already bounds its own staleness, so it adds that to the asker's stamp. No
  round is made for a proof, and a node with a replica of the home sends nothing.
- **`as_of` comes from the proof before last.** Clients pass `as_of` to other nodes. With the newest position, a lookup
  there would often arrive before the write set. In a run of field traffic on six nodes 0.5% of lookups could not be
  answered at once, counting each tenant's first and those for a position just acknowledged. We did not time the other way.
- **A slice that is behind does not wait.** The read starts again from the home, which gives the oldest view that will do.
  That replaced a timer which fell back to an older view after 15 ms.

A tenant is renewed only while it is read, so its first lookup on a node does ask the home.

## Checks

Seventeen weaker rules were planted, and the simulator caught fifteen within 500 seeds. It
missed a home that publishes in the middle of an epoch, and a cut-off replica that gives its publications as fresh.
`LookupTest` covers the second, and `PublicationTest` the first.

Identifiers never vanish yet, so a missing entry is true from position 0. Removal will need a start for it, in
`LocalLookups.inSlices` and `EntryFinder`, and will have to delete entries in `LookupWrites`.
