# Plain links

## Problem

A backfill is nearly all new links, and `Rules.applyInFull` took over half of its loops' time. For each link it unpacked the
profiles into objects, asked every rule, and packed them again. Most links meet no rule: they make a profile, or add a browser,
a first email or a first phone to one.

## Choice

`PlainLinks` takes those links, and edits the packed record through `PackedEditor`. It writes the bytes that `Linker` would,
so replicas may differ in which way they go, and it needs no level. It decides before it writes, and leaves all else to `Linker`:
own types, aliases, holds, cuts, blocks, erasures, early retractions, giants, second contacts, and every edition but the sixth.

The price is a second statement of what the rules do to such a link. A new rule must make the links that it affects not plain.
Two tests notice if it does not. `PlainLinksTest` plays 1,500 seeded logs both ways and compares the bytes, and the comparison with
the model runs its second replica without the shortcut.

| ns an event on one replica, backfill | Without | With |
|---|---|---|
| `RulesBenchmark` | 3,973, 4,281 | 2,875, 2,831, 2,582, 2,491 |
| `ApplyBenchmark` | 3,683, 3,059 | 2,571, 2,189 |

These ran on a busy machine, and did not alternate. There are also [some figures for whole nodes](real-mix.md#results).
About half of what remains is in the tables.

## Do the tests hold each guard?

We broke 28 guards and steps, one at a time. The seeded logs caught 21. Five more are reached only by what an expiry leaves behind,
which the logs drew too seldom, so each now has a scripted story. The last two followed from other guards, and are gone.

The simulator catches two planted bugs of this path. It missed a third in 60 seeds, in which the cache of repeats learns too few
members. `LookAheadTest` catches that one.
