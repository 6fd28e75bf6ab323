# Keeping storms from the neighbours

## Problem

The rules gave right answers under every storm from the first run. The neighbours did not stay calm. `./idgraph storms`
showed their writes at a p99 of 231 ms beside a hub and 131 ms beside a dense profile being cut, against about 17 ms in a calm.
Figures are from an otherwise idle 32-core virtual machine running four storms at once, unless they say *loaded*: those are
from a machine at a load of 25 to 80, and show only proportions.

## Turns

We believed that a turn of 4,000 work units took half a millisecond. A repeat costs about 750 ns and a hold about 6 µs,
so it took 3 to 5.

1. **Turns of 1,000 units.** Not enough: the 231 ms above is after this.
2. **Unfinished work goes last.** A write is dozens of chained tasks on the loop, and a spread tenant's is several writes.
   Each task queued behind another turn of the busy tenant. Now a tenant whom one turn did not finish runs from a timer, after
   the tasks that are ready. By itself this still gave 245 ms (loaded).
3. **Turns shrink when they run long.** A thread that sampled the loop during any task over 6 ms found it nearly always
   rebuilding table segments, which work units do not count. The budget now halves after a turn of over 1 ms and creeps
   back. With both, 54 ms (loaded), and 85 ms for the full five million.

A tenant that keeps overrunning its turns with single steps also rests after each. That was added by reasoning, for a batch of
thousands of large cuts; no storm sends one, so its effect is not measured.

## One event in steps

Blocking two stars of 25,000 held the loop for the whole event, and then for each write set. A half-done event could have
been made part of the checkpoint, but its state is searches and drafts with references between them. Instead the event pauses
in memory, the tenant's reads wait, and a checkpoint that falls in the middle finishes the event first. That rare case is
still one long step. Write sets are plain bytes, so what is left of one is saved.

With 250,000 members on a spread tenant that was not enough: building the write sets was still one step, neighbours waited 1.9 s and
the control group held an election (loaded). It now takes steps too, and the longest wait was 0.7 s. Most of what is left is the
collector, since such an epoch keeps several hundred megabytes on the heap.

The search and the moving of edges pause too. Followers run the same cut a moment after the leader, so an answer that passed
through one waited for the cut twice. The dense cut's p50 fell from 47 to 24 ms, together with the changes to turns.

## Garbage

Ten dense cuts a second spent 795 ms of every 6 s in the collector, with pauses of 130 ms (loaded). Each cut and join made
new arrays of several megabytes that lived just long enough to be promoted. A larger young generation would have cost every
node about 200 MB for good. Instead holes are closed in place, neighbour lists are rebuilt in their old arrays, and the giant that
was last merged away lends its arrays to the next piece: 101 ms in 6 s.

## Spread cuts

A cut put all 25,000 moved members into the epoch's scratch index, and sorted the changes several times to cancel some out.
No event can look up a key that is not in the read set, and one run of removals has nothing to cancel, so both are skipped.
Before, a spread dense profile could not be cut ten times a second at all, and fell 11 s behind. Our first try simply raised the
threshold for cancelling, and a test rightly failed: a storm of small moves then swelled its write set.

## Sweeps

A whole tenant looked through up to 524,000 held pairs in one task. A step now takes about 16,000. Twenty hubs blocked together
also called for two sweeps, since the first was fixed by the first overflow; that took 9.1 s among five million pairs. Splits in a
row now share a sweep, but a spread tenant still took 15 s for one (loaded). So the queue of pieces, whose 2,048 places three hubs could
fill, is now bounded in bytes and holds about 50,000. A sweep's time still grows with all the tenant's held pairs.

## Split people

`bench` once reported 55% of people as split. The measure was at fault: it counted one-time cookies, which no event ties to
their person. Without them it is 7%, which is the share of the generator's people who are guests with two browsers and no email.

## Still open

- A join of large halves, and the rebuilding of neighbour lists after it, are single steps of about 10 ms for a dense 50,000.
- A hold is not as cheap as a repeat when it brings a new identifier: it writes a profile, an ID, an index entry and a pair.
- A refused body is still read off the socket, on the threads that serve everybody.
