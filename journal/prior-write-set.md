# Answering from before the newest write set

## Problem

Lookups with `at_least` were meant to be answered where they arrive. On loopback 0.5% were not. On six two-core machines
with field traffic, `idgraph_lookups_waited` counted 2% of all lookups, and 7 to 19% on the worst node. So these alone put
the p99 beyond 10 ms.

We counted the reasons for 16 seconds, at 60,000 events and 12,000 lookups a second. Nearly all were for spread tenants,
and all had come to the right node, which led the slice:

| The slice | Lookups | Mean wait on the node, by node |
|---|---|---|
| Lacked an epoch that the view named | 2,113 | 4 to 21 ms |
| Had not reached `at_least` | 1,310 | 6 to 22 ms |
| Was in the middle of a write set | 1,130 | 3 to 9 ms |

An epoch reaches its slices at different times, and the home's own slice has it a whole delivery sooner. Visitors are looked
up just when their events arrive. So in most epochs some lookup found a profile that the epoch had changed, and its `as_of`
was that profile's version. The client passed it on, and its next dozen lookups at the other slices had to go to the home.

## Options

| Option | Against |
|---|---|
| A slice that is behind waits, and asks nobody | Saves the messages, but not the wait |
| The home sends its epochs' filters with the view, so that later lookups pass locally | Kilobytes for each reader and epoch, and all lookups during the first round trip still wait |
| Hold back the one answer that would raise the position | A slice cannot know when the others have the epoch, and that lookup waits instead |
| **Keep the entries that a write set overwrites, and answer from those when they will do** | A second read of each changed entry, on the replica that is asked |

Only the last was built. The old entries are a true prefix, so the rule is the same as for a replica that is one write set
behind. They also serve while the write set is half applied. A lookup whose position needs the write set gets it.

They are kept for 250 ms or until the next write set, and only if a lookup has come since the one before. So followers, and
tenants that nobody reads, pay nothing. The price is that such a lookup may miss a write for 250 ms longer.

## Result

Lookups that waited fell from about 290 a second on the six nodes to between 19 and 68 in six runs, or from 2.4% to 0.2–0.6%. That includes those
for a position just acknowledged. The builds were not alternated, and the hosts were too noisy to show the p99's share.

## Checks

The simulator catches a slice that uses the old entries although its view needs the write set (`prior-table-for-any-view`).
It did not catch one that keeps no old entries, in 1,200 seeds. Such a slice mostly finds a version beyond its reach and takes
the hop, so it is wrong only for an entry that the write set deleted. `LookupTest` covers the hop.
