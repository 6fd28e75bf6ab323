# A profile of floods, and what fills the old generation

**Question.** Why did [0.6.0's floods](floods-0.6.0.md) have full collections, and save less beside a flood of lookups?

- Full collections come from promotion that adds up over minutes. It has several sources. One was fixed, which lowers promotion at a steady load by about 30%.
  **In a heavy flood that gains nothing, and full collections remain.**
- Lookups take the writes' CPU. None is ever refused, and their thread goes first. Nothing was changed there.
- The time to calm was not improved.

## Method

Two clusters ran side by side on 18 cores of a virtual Xeon. Each had three nodes of two cores and 8 GiB, 1,200 tenants, plain senders and no AOT cache.
Their data was in memory (tmpfs), so a sync cost almost nothing. **In most runs the host withheld 10 to 50% of the nodes' CPU,** so only the two halves of a pair can be compared.
The issue's six nodes and its 400,000 events a second were not run again. No checked answer was wrong.

Promotion is from the collector's log. Its sources are from heap dumps with the dead objects, counting only addresses in the old generation.
The flight recorder's samples of old objects were too few, and favour threads that allocate little.

## Where the CPU goes

Cores of the six, over 7 seconds each. The threads' time seems to include some of what was withheld.

| Offered, thousands | Lookup thread's priority | Saved | Lookups answered | Their p99, ms | Lookup threads | Loops | Withheld |
|---|---|---|---|---|---|---|---|
| 500 | Raised, as today | 498, 513 | 67, 67 | 14, 41 | 1.0, 1.0 | 2.7, 2.8 | 0.1, 0.1 |
| 500 | Plain | 519, 444 | 68, 65 | 251, 710 | 1.1, 1.0 | 3.0, 2.7 | 0.5, 0.1 |
| 1,000 | Raised | 166, 187 | 126, 123 | 651, 1,549 | 1.9, 1.9 | 1.5, 1.6 | 2.1, 1.8 |
| 1,000 | Plain | 216, 241 | 72, 82 | 4,380, 5,209 | 1.4, 1.5 | 2.0, 2.0 | 1.7, 2.0 |
| 1,000, with few lookups | Plain, raised | 269, 310 | 17, 17 | 44, 29 | 0.4, 0.3 | 2.5, 2.6 | 2.5, 2.1 |

- A single lookup costs about 15 µs in a flood, and 10 to 12 with nothing withheld. No Java method stands out, and [half of it is the kernel's](lookup-tail.md#the-cost).
- Without the priority, writes gain 30% and lookups wait for seconds. So the earlier choice stands.
- Refusing is cheap. The HTTP threads took about 0.3 cores while they turned away 1.8 million events a second.
- The compilers took 2 cores in the first minute, and 0.4 to 1 in floods a minute later. A peak that is measured on such nodes is partly a measure of their warm-up.
- With nothing withheld, 800,000 events and 107,000 lookups a second were offered. In ten such floods 424,000 to 691,000 were saved. The lookups' p99 was 24 to 48 ms in nine, and 2.4 s in one.

A wrong guess: the first run left 1.5 cores unaccounted for, and we blamed Linux's balancing by weight. Later runs showed that the host takes that much.

## What is promoted

At 200,000 events a second a young collection comes every 4 s. In a heavy flood it comes every 1.3 s, 30 to 77 MB survive it, and up to 52 MB are promoted.
That fills an old generation of about 1 GB in a minute or two. One node's old generation, in MB:

| | After 200,000 a second, before the fix | After three heavy floods, with it |
|---|---|---|
| All | 166 | 634 |
| History's buffers, most of them dead before the fix | 39 | 15 |
| Buffers of checkpoints' scans | 11 | At least 78 |
| Arrays of 64 KiB to 1 MiB that nothing refers to. By their size, log entries | Under 7 | 160 |
| Arrays over 1 MiB, such as the log's frames | 22 | 67 |
| Parsed requests and their answers | | At least 38 |
| Kept results, which do not grow | 19 | 19 |

Entries are probably held by followers that lag, as they may when CPU is short. That was not traced.

## History's buffers

Each round of sifting began a row whose first buffer grew to 256 KiB, and ended one whose last buffer was dropped. So the pool took in a new buffer and lost an old one all the time.
A first block now borrows its buffer once it has 64 KiB, and a block that never filled gives it back. Dumps had 112 dead buffers before, and hardly any after.
In `BlockBuffersTest` a history used 36 to 38 buffers, and now at most 10.

MB promoted on three nodes, from their third young collection on. The steady part is about 80 s at up to 200,000 events a second, and then come two floods of 800,000. The builds changed sides.

| Pair | The second build has | Steady | Floods | Thousands saved in the floods | CPU withheld |
|---|---|---|---|---|---|
| 1 | This and the scans' change | 374, 222 | 316, 197 | 199, 230; 226, 229 | 15 to 45% |
| 2 | The same | 450, 305 | 180, 118 | 60, 48; 102, 98 | 28 to 47% |
| 3 | The same | 288, 242 | 208, 115 | 89, 122; 78, 155 | 22 to 47% |
| 6 | This alone | 282, 195 | **1,465, 1,494** | 645, 611; 691, 631 | None |

In pair 6 the last steady 10 s cost 8.5 µs an event before and 8.8 after, and the three stretches before that 13.5, 10.3 and 9.1 against 12.7, 10.8 and 9.8. We take that for noise, but it is one pair.
The p99s were alike. With a third flood, that pair had two full collections before and one after.

## What was not taken

**A pool of 32 buffers in place of 8** left 105 dead ones, since the pool was not overflowing. Beside the fix it changed nothing.

**Letting go of a closed scan's buffer** is in `experiments/closed-scans`. A checkpoint's scans are old when they close, so even dead they have their young buffers promoted.

| Pair | Steady, without and with | Floods | Thousands saved in the floods |
|---|---|---|---|
| 4 | 189, 183 | 229, 196 | 217, 194; 184, 187 |
| 5 | 183, 190 | 1,129, 716 | 491, 424; 510, 679 |

It shows no gain at a steady load. Both floods favour it, but the two sides' floods went differently, and there was no time for a third pair. It is the first thing to try next.

**A tenuring threshold of 15** showed that most of what survives two collections survives four more. So a higher one would only copy it more often.

## What is left

- No full collection at all needs entries in flight outside the heap, or a concurrent collector. Less promotion only makes them rarer.
- Writes beside a flood of single lookups need senders that join their lookups, or a bound that refuses some.
- Calm after a plain flood is [mostly the sender's backlog](floods-and-sick-leaders.md#what-lost-or-stays). It was not examined again.
