# Work on giants in short steps

## The problem

With a hub of 250,000, neighbours' lookups had a p99 of 56 ms on one shard and 381 ms when it was spread. A thread that took the loop's stack whenever one
task had run for 2 ms showed why. The machine was busy, and most of this code runs once, and so cold.

| Longest hold, ms | Cause | Now |
|---|---|---|
| 700 | A checkpoint finished a half-done block, and its epoch, at one stroke | The checkpoint waits for up to 5 s |
| 475 | An epoch's write sets were made in steps, but reported no work, so one turn ran them all | They spend the turn's budget. Listing the changed profiles is steps too |
| 220 | Sorting a split's pieces to give them IDs | A heap, which can pause |
| 55 | Merging two halves of 125,000 | The link pauses, and members move 256 at a time |
| 25 | A giant's hash index was rebuilt when it filled | Its successor is filled with each addition |
| 19 | Weighing what a block would cost, in the memory survey | Tasks of 8,192 pairs |
| 13 | Removing a hub's edges; sorting loose ends | Steps of 128 |

A tenant's turn also follows what its units cost, to last about 0.2 ms where it was up to 1 ms. That had a price which we did not foresee. Unfinished work
got one turn for each round of the loop, so its share of a saturated loop fell from a half to a sixth. Up to five tenants now have a turn in each round.

## The collector

With all but the checkpoint fixed, the p99 was no better: 128 and 549 ms. The serial collector paused for 120 to 205 ms during the block.
With the checkpoint put off and ZGC, both were 16 ms. Those two changes were timed only together, and the others not one by one.

## Checkpoints and twins

With `stars --members 250000`, a checkpoint held the loop for 70 ms, and each cut or join for 3 to 35.

| Hold | Now |
|---|---|
| A scan wrote a giant at one stroke | `LongFormWriter` writes 16,384 items a step. An event that would change the giant pauses until it is copied, even a repeat |
| A cut counted the twin's types, and looked for both halves' owners and oldest members | One pass in steps. A join keeps what both halves knew |
| A half that had been copied out built its index at its first use | The index grows with it |
| A large write set was checked when its last part came | Each part is checked as it comes |
| An epoch's first 13 MB of scratch left the heap together | They stay there, in parts |

A frozen copy of the giant would have let its tenant go on. We rejected it, since a slow scan would hold every giant twice, and copying the arrays is itself a long step. The record's format is unchanged.

The changes were timed only together, once each, with the serial collector unless it says otherwise. Cells are the neighbours' p99 to write and to look up, in ms.

| Storm | Before | After |
|---|---|---|
| `stars` of 250,000, one shard | 27, 9.7 | 11, 4.8 |
| `stars` of 50,000, one shard; spread | 17, 8.3; 14, 5.9 | 27, 8.4; 17, 6.7 |
| `shatter` of 250,000, one shard | 25, 9.5 | 29, 12 |
| The same, spread | 258, 245 | 94, 70 |
| `shatter` with ZGC, one shard; spread | 33, 13; 77, 26 | 58, 33; 41, 17 |
| `races`, one shard | 19, 9.3 | 17, 7.5 |

In the first row, tenants' turns of over 3 ms fell from 176 to 26, and the longest from 74 to 12 ms. But the cut itself was seen later, at 122 ms in place of 91, probably because it now takes turns.
Single runs of `shatter` say little: on a busier machine the old code gave 85 and 61 on one shard.
`hub --flood 1000000` gave 266, 72 on one shard and 301, 73 spread, but on a host so busy that a calm took 92 to 113 and 25 to 32.

In `races`, over a third of the collections began where a member's former IDs were unpacked, which grew an array for each ID. It now makes one.

Pauses cost about 3 ms for each megabyte promoted, so we guessed at page faults. `AlwaysPreTouch` changed nothing for the serial collector: 60, 13 and 81, 71 in `shatter`.
With ZGC and a fixed, touched heap the old code gave 27, 9.1 and 39, 13, the best of all. That was one run, and it would cost every idle node 2 GiB, so it is not the default.

In 200 seeds of the simulator 55 giants were copied in steps, but no event had to pause for one. `GiantScanTest` and `ScannedGiantTest` cover that.

## What is left

The serial collector still pauses for up to 130 ms while a giant is built, and for longer while a spread one falls apart. These also hold the loop for over 2 ms:

- A node's first checkpoint, whose code is cold: 15 to 30 ms, twice.
- A huge epoch's first 13 MB of write sets, which leave the heap together: up to 50 ms. Indexing a large write set for the next epoch, 11 ms.
- Growing a giant's arrays, and handing on its finished record.
- Closing a giant's holes, its first use after that or a restart, its digest, and a change of it during an export. These were not timed.
