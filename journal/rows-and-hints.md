# Running many tenants' small batches

## The problem

A collector's request gives each whole tenant about two events. Running them cost a replica 3.4 to 4.2 µs an event, though a full batch of
one tenant cost 0.7. The profile was flat, and nearly all its samples stood on the first load of some object. A batch went through about
25 objects of its tenant, and a dozen more on the way from an identifier to its profile. A new link added about 50.

On the machine used, a busy virtual AMD EPYC, a dependent miss took 120 to 290 ns, and one that overlaps with others 9.

## Method

`ApplyBenchmark` gives committed entries to one replica, and takes its thread's CPU time, which includes the tenants' log. Its `field` traffic has
2,376 tenants, `varied` adds emails, holds, unlinks and 150,000 visits at once, and `full` has batches of 500 in which busy people repeat old links.

Separate runs differed by 20%, which hid every small gain. So variants were loaded into one JVM, each with its own class loader, and took turns
of four entries. Their ratios then held within about 3%. Figures are ns an event on one replica, over the last five or six rounds of a run.

## What was built

- **Rows.** Each part of a mixed batch joins its tenant's queue as a small job, with no copy and no future. The scheduler fetches the objects of
  the next 32 tenants, one pointer's depth at a time, and one `LookAhead` spans their events.
- **Hints.** A table for each pool maps the hash of a link to the cell of its profile. The link is then compared with that profile as before.
- **Fewer objects for a new link.** Free cells are linked through their own first words, the top lists are arrays, scratch buffers are shared, and
  so is the default policy.

The plan was to run idle tenants' parts at once, in a path beside the queue. That path would have needed its own budget, checkpoints, waiting
readers and containment, and under load it would have spilled into the slow one. Making the queue cheap keeps one path, which full batches take too.

| Change | Without | With |
|---|---|---|
| All together, `field` | 3,427 to 4,160 | 1,259 to 1,652 |
| The first version alone: rows, hints, no futures | The same | 1,514 to 2,016 |
| Hints alone, `field` | 1,448 to 1,888 | 1,259 to 1,652 |
| Hints alone, the same visits in four tenants | 665 to 789 | 604 to 741 |
| Hints alone, `full`: **a loss** | 713 to 793 | 796 to 867 |
| All together, `full`: **a loss** | 660 to 738 | 796 to 867 |
| Rows of 32 tenants alone, against rows of one | 1,820 to 2,087 | 1,540 to 1,771 |
| Fetching the tenants' objects alone | 1,768 to 1,915 | 1,566 to 1,658 |
| Results kept as bytes, and running totals of cells | 1,532 to 1,931 | 1,447 to 1,815 |
| Windows of 64 events, against 128 (256 was 7% worse) | 1,447 to 1,815 | 1,431 to 1,749 |
| Finding a batch's tenants in loops of their own | 1,390 to 1,572 | 1,364 to 1,539 |
| Fetching the middles of objects too, under ZGC | 1,766 to 2,150 | 1,632 to 2,066 |
| Windows that end with their turn, under ZGC, in full batches of new links. `full` gained nothing | 3,391 to 4,636 | 3,173 to 4,442 |

Garbage fell from 750 bytes an event to 370. Part of that, and of the first two rows, is due to the cheaper tenants' log, which came in between.

Hints lose where a link is seldom repeated soon, since a miss pays for the hint and for the index. They stay on there, because real visits do repeat
their links, and the loss is about 0.3 µs over three replicas. A backfill did not get cheaper: 2,000 to 2,700 against 1,800 to 2,200, in single runs.

## Full batches on three nodes

`idgraph bench` with 200,000 people, on three nodes of two cores of the busy machine, with its lookups, and sampled links read back. Runs followed one another on the
same nodes, so the first include the compiler. Valkey was not run beside them.

| Traffic | µs of server CPU an event |
|---|---|
| `steady`, 4 million events | 10.7, 8.1, 7.3 |
| `backfill`, 740,000 events | 16.4, 15.0 |

The aim for `steady` was 6, and **is missed**. In a profile of an earlier run, which includes its backfill, the rules and their look-ahead took over 40%, and new links most of that.

## Why a hint is safe

A hint only has to be the address of a live record of the right table. An identifier is in one profile, so any such record in which the link
is a repeat is the one that the index would have given. Three things make it so: a table's number is never used twice, a freed cell's header is cleared,
and a page's generation rises when cells give back a block of it. Without the last, `HintsTest` and `LookAheadTest` fail. The simulator catches the three
planted bugs of hints within 35 seeds.

The table starts with one page and doubles, a page at a time, while more than one repeat in 32 has no hint. A node under field traffic found 98.5% of them by hints.

## Growth in short steps

Filling a table with 6.4 million records at about 35 MB a second, over 340 steps of 64 records took more than 1 ms, and the longest 9 ms. Splitting segments was not the
cause: with them the 99.9th percentile is 0.5 ms. It was the first touch of each huge page. Another thread now has the system provide the next one, which left
5 such steps, of up to 2 ms (two runs each). A table that fills faster than the system provides pages, as when a checkpoint is loaded, still waits.

A long batch also began each turn by walking past all its earlier events. It now keeps a bookmark.

## What failed, and wrong guesses

| Guess | Found |
|---|---|
| Hints are most of the gain | They are 13%. Once the misses of the index overlap, they are cheap too |
| One loop over tenants would overlap chains of five pointers | Its body was too long for the processor to see the next tenant. Hence one loop for each depth |
| Garbage costs much | Adding 200 bytes an event cost 1%. So the rules' helpers are still made for each batch with a new link |
| Fetching the cell that a record will grow into, guessed from the last one's size | 1%. Removed |
| Fetching all of a part's bytes before parsing | Nothing |
| A smaller cache of emails' digests, which would stay in the processor's | Within 2% in the last rounds |
| A tenant has one batch waiting | A busy leader's entry has ten. The second threw the whole row's look-ahead away |

## A second pass

Builds took turns in one JVM again, two copies of each. The first three rows are from loops over synthetic records in 24 tables, with profiles of 2 to 10 members.
Figures are ns, and leave out the first round.

| Change | For each | Without | With |
|---|---|---|---|
| A slice reads only a profile's head to raise its marks | Repeat of a spread tenant | 255 to 277 | 156 to 176 |
| A scan prefetches records to their ends, not four lines | Profile | 161 to 210 | 150 to 192 |
| So do writes to the lookup table's pages. One copy gained 8%, and the other nothing | Entry | 402 to 482 | 368 to 521 |
| Three objects fewer for a tenant, and hot fields together: **no gain**, see `experiments/fewer-objects` | Event of `field` | 1,380 to 1,637 | 1,377 to 1,634 |

On three nodes at 150,000 events a second, in one profile before and one after, raising marks fell from 0.29 µs an event to 0.18. Scans showed no gain (0.16 and 0.18), and appending and
sifting history little (0.44 and 0.40). Whole tenants' rules, for comparison, took 1.24 and 1.27.

These stayed within the 5% by which two copies of one build differed in that run, and were dropped: `Unsafe` in place of `MemorySegment`, copies of odd lengths so that
one copying routine serves all, prefetching all of an entry and of each part, prefetching the top lists, and counting a tenant's bytes less often.
Recording no history at all saved about 12%.

## What is left

By count, an event still touches about 23 cold cache lines: 7 of its tenant's objects, 3 of its job and bytes, 6 of hint and profile, and 7 as its share
of new links. Four large tenants cost under half as much, so about half of the time is still paid for the tenant. One flat record for each
tenant, with its position, digest and flags, was not built. On real nodes, finding and fetching tenants' objects took 0.74 µs of the loop's 9.6, and it would save only part of that.
A repeat of a held link still goes through the whole rules, and `varied`
costs this stage about 1.4 times as much as `field`.

[Joining a tenant's parts](joined-parts.md) goes on from here.
