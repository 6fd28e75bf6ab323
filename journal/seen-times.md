# Records: seen times, and what erasure must find

## Problem

Expiry and erasure need each identifier's *seen* time: the highest `ts` of a link or release that named it. It cannot be
filled in later. Erasure must also reach retracted pairs and the IDs that an identifier owned, and neither table can be
searched that way. A copy of an identifier may take 125 bytes, of which lookups want 25.

## Seen times

| Option | Cost | Why not |
|---|---|---|
| The highest mark of its linked pairs | Nothing | Wrong both ways. A lone identifier has no pair; and after unlink@9, release@5 the mark is 9 though it was seen at 5 |
| In the index entry | 6 bytes | A repeat would write to every member's slice, where it now writes to one profile |
| **In the profile, beside the marks** | 6 bytes | |

A repeat already patches the head of its profile's record, and the message that raises marks names the members, so nothing
new travels. Two things did change: a link of one identifier now writes, and a held link with a later time rewrites both
profiles.

Measured with `RulesBenchmark`, by one thread's CPU time on a busy 32-core EPYC, old and new alternately. The figures
include the hashing of emails and twice as many held pairs, which came in the same change. Runs differ by up to 30%.

| Median | Before | After |
|---|---|---|
| Bytes an identifier, 500,000 generated people | 68 | 75 |
| The same, for people of five identifiers and nine pairs | at most 85 | 91 |
| A backfilled event, 8 warm runs | 1.7 µs | 2.2 µs |
| A live event, 8 warm runs | 0.60 µs | 0.71 µs |
| A held link again with a later time, 3 runs | 1.0 µs | 1.3 µs |

A record from an earlier release has no room. Converting all at the upgrade would rewrite every slice at once, so each is
converted by its first event, which for once takes the full path even if it is a repeat. Its members then count as seen a
day after the upgrade, since no earlier event can have had a later time.

## Erasure needs no new index

This was the plan. [Removal](removal.md) says what was built: no index, but held pairs and IDs went another way.

- **IDs.** An ID's record names its owner by key and age, and ages are never reused. If no member has that age, the ID is
  gone. The count of identifiers is also the next age today, and must become two numbers.
- **Held pairs** are listed on the member, or found by the pass that automatic repair already makes.
- **Retracted pairs** are void once their mark is not above an end's floor, which a reader can tell without finding them.
  Their text leaves the disks in the purge, which walks the table anyway. One that must outlive its end is renamed to a
  128-bit hash. Its key, and so its slice and bucket, stay the same; and no identifier starts with a byte above 63, so such
  names cannot clash.
- **Floors** are one more table. Mutations have room for eight.

An index of pairs by end was the alternative. It would put a hub's five million pairs on one shard, and cost every tenant
bytes for the sake of a rare event.
