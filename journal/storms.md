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
was last merged away lends its arrays to the next piece: 101 ms in 6 s. Most such cuts now [copy nothing](twins.md).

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

## The spread blob

It had never finished, and we suspected a hang. It was running, at 2,400 events a second: each event sent a profile of hundreds
of members to the home and back. Sending only differences would have meant a second way to run the rules. Lowering the giant
line for everyone would have put every tenant's larger profiles on one heap, and changed the handles that an old log gives.
So the home's leader lowers one tenant's line by a log entry when it sees the need, and raises it when the heap runs short.
The same storm then ran at 73,000 a second (both loaded).

## Overload

A gateway used to shed all of a tenant's bodies for 50 ms after a refusal, and then none. Each opening let in a burst that was
parsed and then refused, and only 65% of capacity was saved. Now each gateway has a window of bytes for the tenant, which
shrinks by a third on a refusal and creeps back: 80% to 95% (loaded).

On 169 nodes that still halved a tenant's accepted rate, since no gateway had more than one write under way and so no window
ever filled. A lone refusal now shuts the window for a pause that doubles, and the home refuses before it checks a batch.

Three more things hurt the neighbours:

1. **Our own measurement.** With four storms at once, on 8 cores each, their p99 was 290 ms. With two, and the driver's 400
   threads on cores of their own, it was 66. The host held the virtual machine back in the first case, so the earlier figures
   that call it idle were probably taken on a slower machine than we thought.
2. **New connections.** A few writes in the first two seconds took 1.1 to 1.4 s. The thread that accepted connections also
   served the flood. With a thread of its own the longest took 0.4 to 0.7 s (loaded).
3. **Long epochs.** A flood lets a spread tenant fill every epoch, and a neighbour's write waits behind its entry at each hop.
   We looked for long tasks on the loop and found none over 20 ms. On four slices (loaded):

   | Most events in an epoch | Neighbours' writes, p99 | Events saved a second |
   |---|---|---|
   | 30,000 | 204 ms | 348,000 |
   | 6,000 | 70 ms | 380,000 |
   | 3,000 | 49 ms | 282,000 |

   A wide tenant needs large epochs to pay for its messages, so the limit is 1,500 for each slice.

The last run, with nodes and driver sharing 16 cores, still gave 182 ms on one shard. We did not find out why it is so far from
the 66.

## Fresh pages

We blamed long young collections on copying large arrays. The collector's log showed most of each long pause in the
kernel: the old generation grows into pages that were never touched, which took these virtual machines 3 to 8 ms a megabyte.
Touching 700 MiB at the start took the spread blob's neighbours from 89 to 55 ms, but every node would pay that memory for good.
A young generation of 192 MiB cut the pauses over 25 ms from 78 to 6 in a spread overload. Besides that we promote less: the
partners of a blocked hub share one record of the hold, and lone pieces are plain numbers.

## Full nodes

The refusals had only been simulated. On real nodes both were wrong.

- With all three disks full, every write and even every default read waited 6.5 s for a 503. Each node sent the caller on to
  another. Now a shard refuses links while there is still room for retractions. One short disk does not count, or a single node
  could stop all its shards.
- A node with `--memory=512m` refused in time, but had grown to 620 MiB: a fifth of a small node does not hold a JVM. And the
  collector lets garbage fill the whole heap before it looks at the old generation, which by arithmetic even 4 GiB has no room for beside full
  tables. Small nodes now keep more back, and a node near its limit collects early.

We then tried again, and have not repeated this on the final build of 0.3.0.  Three real nodes were sent links until they refused. Each refusal was a 429 at once that named the cause. With the disk full, an `unlink`, a `block`
and lookups still worked, and the tenant had exactly the acknowledged identifiers.

| Limit | At the refusal |
|---|---|
| `--memory=4g`, profiles of 250,000 | About 13 such profiles; the nodes had 1.4 GiB. Another tenant's links were still taken |
| One `tmpfs` of 1,200 MiB for all three | 215 MiB were free. Links were taken again once it was enlarged |

In `overload` on one shard, batches of 200 unlinks or blocks were never refused and took 20 ms at the median. Three of four like
batches of links were refused, and the rest took 83 ms.

## Holds

The 0.75 µs that a hold was compared with is a repeat in mixed traffic. `RulesBenchmark hub` now sends the same five million
cookies to one hub and to a device each, so that only the hold differs. On 0.1.0 a first hold took 1.95 µs against 1.33 for a
first link, and a repeated one 1.06 against 0.22. Editing the pair's record and the list of hubs in place gave 0.93, and fetching
pair records ahead 0.81; the other figures moved alike.

`RulesBenchmark hub` times the rules alone, on five million cookies that go either to one hub or to a device each. These are
medians of three passes, on the loaded machine:

| | Held | Linked |
|---|---|---|
| First time, with a new cookie | 1.8 µs, 193 bytes | 1.4 µs, 162 bytes |
| Again, with a later time | 0.81 µs | 0.24 µs |
| Redelivered | 0.64 µs | 0.21 µs |

The rest has no peak: a third finds and unpacks the two profiles, a quarter waits for memory, a quarter reads and writes the
pair. A newer link must be tried against the limits again, so skipping the profiles would have served only redeliveries and
blocked ends, with a second copy of the rules. We did not build that.

## Still open

- A join of two large profiles that are not twins is one step, of about 10 ms for a dense 50,000.
- An epoch that blocks a star of 250,000 holds its write sets whole, several times over.
- A refused body is still read off the socket, on the threads that serve everybody.

Under one-shard overload, an earlier build gave the neighbours 66 ms with the nodes on 6 cores and the driver on 10 others. We did not
find out why the final run gave 182.

## Earlier figures

Before the work in [shares](shares.md) and [overload](overload.md), as one shard / spread, in ms at p99. These had quiet cores, or for `kiosk` a loaded machine.

| Storm | Its own figure | Neighbours' writes | Neighbours' lookups |
|---|---|---|---|
| `ring`, `chain`, `stars`, `dense` | 14 to 32 / 25 to 38 | 13 to 15 | 6 to 8 |
| `shatter` | 208 / 268 | 18 / 35 | 8 / 14 |
| `shatter --members 250000` | 600 / 1,100 | 37 / 125 | 18 / 88 |
| `blob` | 168,000 / 113,000 links a second | 43 / 38 | 20 / 19 |
| `overload` | 71% / 81% accepted | 182 / 90 | 110 / 59 |
| `greed`: reads | | 137 / 115 | 58 / 47 |
| `greed`: writes | | 203 / 196 | 135 / 141 |
| `greed`: together | | 386 / 201 | 115 / 139 |
| `kiosk` | Whole in 0.5 / 0.8 s | 27 / 36 | 13 / 17 |

Three things look worse now, and we do not know why: the neighbours of a spread `shatter` (85 and 92 ms, on like cores), the 6.4 s that `kiosk` and `placeholder`
take to make everyone whole, and the spread cuts, which were run again only on a shared machine.
