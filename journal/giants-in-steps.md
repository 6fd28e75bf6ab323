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

## What is left

These still hold the loop for over 2 ms:

- A checkpoint writes a giant as one record: 30 to 70 ms for 50,000 members with 350,000 links. A frozen copy could be written in steps, but a slow scan
  would then hold every giant twice on the heap. It needs a record that comes in parts.
- A cut into twins, 6 ms at 50,000; checking a large write set on arrival, 7 ms; indexing it for the next epoch, 11 ms.
- Closing a giant's holes, and the first use of its neighbour lists and index after that or a restart. These were not timed.
