# Automatic repair

## Problem

A kiosk or an unlisted placeholder drags strangers into one profile before any limit stops it. Repair must block such a
hub and then retry the pairs that were held because of it, through ordinary log events. It must survive leader changes,
come to an end, and lose nothing when one block makes 50,000 pieces. But pairs are stored by the hash of both ends, so
nothing could say which pairs an identifier has.

The options below were weighed by reasoning; only the chosen ones were built.

## Counting partners

A sketch in the leader's memory is cheap, but forgets at each election and can block an innocent identifier. Counters on
every member cost everyone bytes for the sake of a few.

Instead a member's linked partners are counted from its edges, and only a member with held or retracted pairs has a
small record of the rest. The counts are exact and replicated. A suspect is a flag on the very entry that its block will
need, so there is no queue of hubs to overflow. An identifier is blocked automatically at most once, since only an unblock
could undo it and that exempts it; so every such block has the same event ID, and a late copy from an old leader is a
duplicate.

## Finding held pairs

1. **A second pair table, by end.** Exact, but a hub's five million pairs would all land on one shard.
2. **Scan all held pairs after each split.** No memory, but every retraction would cost a pass.
3. **List held partners on the member, up to a bound, and scan only beyond it.** Chosen.

The first thought was a bound of 32. A family tablet is held against each of the second person's cookies and would pass
that, so the bound is 8 KB, about 450 partners. Beyond it the list is dropped, which keeps a hub's record small.

A split queues each piece that has held pairs, up to 1 MiB of identifiers. A full queue or a dropped list calls for a *sweep* of all held
pairs. A sweep must not retry whatever could link, because an unblock or a raised limit is promised to free nothing by
itself. So a profile remembers when it was last split, and a sweep takes only pairs that touch one split recently. It
skips the busiest blocked hubs at the slices, since their pairs may be nearly all there are.

## Leaders

The leader keeps no state. Each step reads the head of the replicated queue, asks the slices which pairs could link,
appends the events, and only then logs its progress. A lost step is found again, and progress applied twice does nothing.
Splits that the slices may not show yet are left for the next step.

It ends because retries only merge, and never give anybody a new partner: they queue neither pieces nor suspects.

## What it costs

A tenant that keeps splitting a profile with over 512 held pairs sweeps all its held pairs again and again, 2,048 a step.
[Storms](storms.md) has the time of a sweep among five million.
