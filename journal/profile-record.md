# The profile record

## Problem

Memory fills before CPU does: a copy of an identifier may take 100 bytes in all. Nine live events in ten repeat a known
link and need only raise marks. And the same rules must serve profiles of five members and of 250,000.

## Options

These were weighed by reasoning; only the last was built.

1. **A table entry for every pair**, as in the starting design. A person of five identifiers has nine pairs, and each
   would need its own collision-proof key and its own cache miss.
2. **Objects for every profile.** Simple, but several headers for each identifier, all for the collector to trace.
3. **One packed record with the members and the linked pairs' marks.** A repeat finds one identifier in the index and
   checks the rest, whole, in the record. Only held and retracted pairs need a table.

## Choice

The third, in two forms. Up to 64 members and 255 edges a profile is bytes: 8 for each edge, then the identifiers, then
what repeats never read. A set of members is then one `long`, and marks are raised without unpacking or branching. The
person above takes 169 bytes in a new tenant, 34 a member; ages and versions add a few more as the tenant grows.

Any other event unpacks the record into a reusable `Profile`. A bigger profile stays such an object for good, and builds a
hash index and neighbour lists. So the rules know one class, and are written once.

Stars of UUIDs, 200,000 identifiers in all, with all tables counted, on a busy shared machine:

| Members | Form | Bytes an identifier | Nanoseconds a repeat |
|---|---|---|---|
| 5 | packed | 62 | 290 |
| 16 | packed | 53 | 400 |
| 64 | packed | 56 | 1,080 |
| 65 | object | 108 | 580 |
| 150 | object | 123 | 1,190 |
| 1,000 | object | 128 | 1,480 |

At the line, the packed form has half the memory and twice the time, which is about where we want it. A tenant made mostly
of profiles above 64 members is over the memory budget.

A packed mark has 48 bits. A profile with a mark beyond that stays an object, so the rules take any time and the common
case pays nothing. For expiry, each edge already has its last time and members can be removed; first bytes above 64 are
kept for later forms.

## Wrong guesses

- We expected 100 ns for a repeat and 500 for a new link. The first run of `RulesBenchmark traffic 400000` gave about 1,000
  ns an event on steady traffic and 3,000 on a backfill. We blamed cache misses, but a tenant of 3,000 people took
  1,300 ns against 1,900 for 400,000 in the same test. Over half was probing the hash tables, and the rest is spread thin.
- We then blamed the checks in the foreign memory API. With `Unsafe` in its place the times were the same.
- Looking up every new pair in the pair table took 7% of that test. Now a pair is looked up only if both ends know of
  some unlinked pair, or a small filter says it may have been retracted before it was ever claimed.

With those changes and the tables' own, the same run gave 620–860 ns and 1,600–2,300 ns, under heavier load than the first.

We had wanted a hold to cost as little as a repeat. Nothing moves for one, but a new identifier held at a hub is still
four inserts: index, profile, ID and pair. Five million took 2,800 ns and 187 bytes each, and 1,000 ns when sent again.

## How we know it is right

Seeded logs are compared with the naive model event by event, across both size thresholds, with colliding hashes and
restores. Of eleven faults planted in the rules and reads, nine were caught at once. The two that were not, both in raising
the marks of big profiles, led to tests that now catch them.
