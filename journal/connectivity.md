# Finding splits

## Problem

Retracting a pair or blocking an identifier may break a profile in two, or in thousands. The tenant's writes wait while
we find out. Almost all profiles have about five members, but one of 50,000 must be cut ten times a second with
acknowledgments inside 50 ms. And "connected or not" is not enough: we must say who moved, and point the index at their
new profile.

## Options

A prototype measured these before the project began, on one component of 50,000 vertices packed in memory. Times are
microseconds for a delete, mean / worst, on a busy machine.

| Method | Path | Bridge between dense halves | Bytes a vertex, at one edge each |
|---|---|---|---|
| Flood the whole profile | 1,280 / 4,790 | 69,800 / 96,800 | 36 |
| Search from both ends, edges in linked lists | 462 / 3,880 | 23,100 / 21,300 | 36 |
| Spanning forest with subtree sizes | 523 / 3,190 | 13,200 / 24,800 | 44 |
| Search from both ends, neighbours side by side | 358 / 1,690 | 3,210 / 6,460 | 48 |
| Holm, de Lichtenberg and Thorup (relabels nothing) | 12 / 145 | 3.3 / 137,000 | about 470 |

## Choice

Search from both ends, over neighbour lists that lie side by side. A real split must relabel one side anyway, and the
search costs no more than that, so a cleverer structure has little to win and ten times the memory to lose.

- The two searches take turns of 16 edges, not of one member, so a hub is never expanded whole to cut off a leaf.
- An event removes all its edges first and splits once. With more than four loose ends that still have edges, as after a
  block, one pass labels everything, since a search for each end could be quadratic.
- The side that runs out of edges moves, whichever side keeps the public ID.
- Members that leave become holes, removed when they outnumber the rest. Filling a hole with the last member would have
  meant renumbering it in its neighbours' lists, which for the leaves of a star is quadratic.
- Neighbour lists are always in the order in which the edges were linked, whether they grew or were rebuilt. So a replica
  restored from a checkpoint finds the same pieces in the same order, and gives them the same IDs. The model test checks
  this with a replica that is never restored.

## Result

`RulesBenchmark splits`: a whole event on 50,000 members, index and changes record included, in milliseconds of thread
CPU time. It ran on a shared AMD EPYC virtual machine under heavy other load; runs differed by up to half.

| Shape | Cut, p50 / p99 | Join, p50 / p99 |
|---|---|---|
| Chain, in the middle | 7.1 / 8.9 | 6.3 / 7.8 |
| Ring, in two places | 8.6 / 9.5 | 7.9 / 9.2 |
| Two stars | 5.2 / 6.3 | 5.0 / 5.7 |
| A leaf of a star | 0.02 / 0.07 | 0.01 / 0.05 |
| Dense halves, 350,000 edges | 20 / 26 | 9.6 / 12 |

Blocking the centre of a star, which makes 50,000 profiles and as many held pairs, takes 65 to 240 ms in one piece. Such
events were later made to pause: see [storms](storms.md). A cut into two large halves later stopped copying: see [twins](cutting-giants.md).

## What did not work

- Dense halves miss our own aim of 20 ms. A join drops the neighbour lists and the next cut rebuilds them, so we tried
  extending them during the join. Run side by side, the cut's p99 fell from 24–26 ms to 19–22, but the join's rose from
  11–12 to 18–20. That is more work in all, and was taken out.
- We expected relabelling to be most of a cut, and prefetched the index entries. The gain was lost in the noise. In a
  profile of all shapes together, relabelling is 16%, the search 17%, and copying members and indexing them by hash more.
