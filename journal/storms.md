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
was last merged away lends its arrays to the next piece: 101 ms in 6 s. Most such cuts now [copy nothing](cutting-giants.md).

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

## Holds

The 0.75 µs that a hold was compared with is a repeat in mixed traffic. `RulesBenchmark hub` now sends the same five million
cookies to one hub and to a device each, so that only the hold differs. On 0.1.0 a first hold took 1.95 µs against 1.33 for a
first link, and a repeated one 1.06 against 0.22. Editing the pair's record and the list of hubs in place gave 0.93, and fetching
pair records ahead 0.81; the [other figures](storms.md#the-cost-of-a-hold) moved alike.

The rest has no peak: a third finds and unpacks the two profiles, a quarter waits for memory, a quarter reads and writes the
pair. A newer link must be tried against the limits again, so skipping the profiles would have served only redeliveries and
blocked ends, with a second copy of the rules. We did not build that.

## Still open

- A join of two large profiles that are not twins is one step, of about 10 ms for a dense 50,000.
- An epoch that blocks a star of 250,000 holds its write sets whole, several times over.
- A refused body is still read off the socket, on the threads that serve everybody.

Under one-shard overload, an earlier build gave the neighbours 66 ms with the nodes on 6 cores and the driver on 10 others. We did not
find out why the final run gave 182.

## The storms, and their figures for 0.5.0

### The storms

| Name | What is sent | What must hold |
|---|---|---|
| `hub` | 5 million new cookies, each linked to one device, with `auto_repair` off | No profile passes its cap, and every link gets a status |
| `blob` | 2.5 million new cookies, each linked to a random earlier one, so there is no hub to block | The same |
| `kiosk` | 8,000 of 100,000 shoppers browse at 20 kiosks, which gives their cookies to strangers. Then 25 sign in at each | The kiosks are blocked within 10 s, and within 10 more everyone is whole, but for second emails that are held as `unconfirmed`. A family tablet and a person with 150 cookies are not blocked. At most 0.2% are wrongly merged |
| `placeholder` | 5 million cookies at one unlisted default email, and then the same as `kiosk` with 20 more such emails | The same, though the repair must now search among 5 million held pairs. Only the first to sign in at each placeholder may be left apart from all their emails |
| `races` | 48 clients part and chain the same 128 groups of 8 cookies, in opposite orders, for over a million merges | Every request is answered, and every ID that a lookup showed still leads to the right profile |
| `ring`, `chain`, `stars`, `dense` | A profile of 50,000 is cut in half and joined again ten times a second, 150 times, while 500 new links a second land on it. `stars` has two centres; `dense` has 350,000 links | A cut is acknowledged and seen by a lookup within 50 ms at p99, or 250 ms when spread |
| `shatter` | Both centres of `stars` are blocked by one event | It falls into 50,000 pieces |
| `batches` | One request unlinks the 200 oldest members of a profile of 50,000. Others each cut a chain of 50,000 and join it 2,000 times, while another tenant's 600 MiB bring on checkpoints. All nodes are killed during one, unless the cluster is yours | Every event takes effect and leaves the right sizes. No neighbour gets an error, before the restart or after it |
| `overload` | One tenant finds the cluster's capacity, then offers five times that for 12 s, ignoring `Retry-After` | At least 60% of capacity is still accepted. No single unlink is refused, and nothing answered 429 is saved |
| `greed` | On nodes of 1 GiB, the worst legal requests with each kind of key, from up to 10,000 connections that ignore every refusal: long reads and text that is slow to normalise; then waiting, unread, pipelined and unfinished requests, some with no key; then wide and heavy writes, SDK batches and hashes of one slot; then all at random | No neighbour and no probe gets an error, a key can be revoked, and the full tenant can unlink. It may get 413, 429, 503 once a call's time is up, and 410 once its writes have pushed history out |

In every storm the neighbours must keep 90% of their rate, and their p99 must stay within twice the calm one, or 100 ms for writes and 10 ms for lookups.
No node may pass its `--memory`. The figures mark where these goals are missed.

### Method

- All requests go to random nodes, and all reads are default reads.
- Every status and lookup of the storm's tenant, and its final export, is held against the model. The
  neighbours get the sample check.
- `batches` and `greed` are too much for the model. Their answers are held against known sizes and counts, in `greed` on six connections of each
  kind but exports and the full list of held pairs. Its plain links must be there if they were acknowledged, and not if they were refused.
- The neighbours send 10,000 events a second in batches of 50, and 200 single lookups. Two of the eight are spread.
- Latencies count from when a request was due, so a stall counts against all that it delays. Before the cuts are timed,
  15 are made to warm the JIT compiler; `shatter` meets cold code.
- A person is *wrongly split* if their lasting identifiers lie in several profiles. Nearly all such people are guests with
  two browsers that no event connects.
- `shards_with_a_new_leader` has no goal, because the balancer moves leaders away from a busy node.

### What protects the neighbours

| Danger | Defence |
|---|---|
| A tenant with much committed work | Tenants take turns of about 0.2 ms on each node, and unfinished work lets other tasks go first |
| A split into very many pieces | The event pauses between pieces, and its write sets are applied in steps. The tenant's own reads wait, and so does a checkpoint, for up to 5 s |
| A merge of two large profiles | The link pauses, and the members move a few hundred at a time |
| A large half cut off or joined | The search pauses too, and the halves stay in one record. A tenant that keeps making long steps rests after each |
| A search of millions of held pairs | About 16,000 are looked at in one step |
| A body that is slow to parse | Above 256 KiB it is parsed on a separate thread, where tenants take turns |
| Events with very many pairs | Their worst case is reserved before they are ordered, and they go in small epochs |
| A flood of requests, or long answers | Tenants share each thread's time, long reads are followed by rests, and answers are streamed |
| More than can be saved | Each gateway lets in only about as much as the cluster saves. The rest waits, or gets 429 unread. See the limits |
| A tenant that fills a node | It is refused before the memory or the disks are full |

### Giant profiles

A profile of over 1,024 members is a *giant*, and so is one whose linked and held pairs take over 512 KiB. It stays at its tenant's
home, on the Java heap, and never travels in an epoch.

- **Twins.** When a cut leaves two giants, both stay in the one record, and a bit for each member tells them apart. Nothing is
  copied and no index entry changes, then or when they are joined again. They may go on gaining members and links. Before an
  `unlink`, a `block` or a merge with another large profile, the smaller is copied out to a record of its own.
- **Room for a block.** A block turns each link of its identifiers into a held pair, which takes about 200 bytes and both identifiers twice.
  A tenant's links are refused while there is still room for that, for the 16 heaviest hubs of all its giants. Adding nodes does not give more; `--memory` does.
  A request whose blocks do not fit even so gets 429, and none of its events is saved.
- **A lower line.** If the profiles that a spread tenant's events change average over 64 members, its home keeps all above
  that size. Once such profiles fill 40% of the heap the line goes back to 1,024, and each returns to a slice when it next changes.

### Figures

Each cell is *one shard / spread*, in milliseconds at p99 unless it says otherwise, from one run. The three nodes and the driver shared
8 cores of a virtual machine whose other cores and disk were busy. The checker found no wrong answer. In a calm the neighbours'
writes took 5 to 30 ms, and their lookups 2 to 10. Misses are in bold. A run with † was stopped before its final check, and a dash was not run.
Nodes use the serial collector by default, and ZGC from 12 GiB:

```sh
taskset -c 0-7 ./idgraph storms stars
taskset -c 0-7 ./idgraph storms stars --node-option=--memory=12g
```

| Storm | Collector | Its own figure | Neighbours' writes | Neighbours' lookups |
|---|---|---|---|---|
| `stars` | Serial | 26 / 34 † | 27 / 17 | 8 / 7 |
| `stars --members 250000` | Serial | **122** / 63 | 11 / 10 | 5 / 3 |
| `shatter --members 250000` | Serial | The block takes 1.5 / 2.5 s | 29 / 94 | **12 / 70** |
| | ZGC | 2.7 / 1.5 s | 58 / 41 | **33 / 17** |
| `hub --flood 1000000` † | Serial | | 42 / – | **21** / – |
| `races` † | Serial | | 17 / 37 | 8 / **16** |
| | ZGC | | 26 / – | 10 / – |
| `overload` †, with `--memory=8g` | Serial | 90% of 578,000 events a second accepted, though the driver offered only twice that / – | 32 / – | **19** / – |
| `overload` | Serial | – / 70% of 242,000 accepted | – / 81 | – / **52** |

The other storms have not been timed on this release. In an earlier run with `confirm_emails` off, `kiosk` and `placeholder` were blocked within 0.3 s, and everyone was
whole 0.9 s later. They left 0.10% to 0.16% of people wrongly merged and under 11% split, since no shopper confirms a second email, and blocked nobody innocent.

### Greed

Medians of three runs of `taskset -c 0-7 ./idgraph storms greed --partitions N`, with the three nodes and the driver on 8 AMD EPYC cores:

| Part | Neighbours' writes | Neighbours' lookups |
|---|---|---|
| Long reads | **137 / 115** | 58 / 47 |
| Waiting and unread connections | 57 / 42 | 36 / 30 |
| Wide and heavy writes | **203 / 196** | **135 / 141** |
| All together | **386 / 201** | **115 / 139** |

No node died or passed 956 MiB, and no probe failed. On slower cores these figures were several times as high. They are of release 0.3.0's
`greed`, which had fewer kinds of request. With everything on two cores, today's gives no neighbour an error, and no node passes 971 MiB.

### The cost of a hold

`RulesBenchmark hub` times the rules alone, on five million cookies that go either to one hub or to a device each. These are
medians of three passes, on the loaded machine:

| | Held | Linked |
|---|---|---|
| First time, with a new cookie | 2.8 µs, 233 bytes | 1.8 µs, 177 bytes |
| Again, with a later time | 1.3 µs | 0.19 µs |
| Redelivered | 0.86 µs | 0.17 µs |

### Full nodes

Three real nodes were sent links until they refused. Each refusal was a 429 at once that named the cause. With the disk full, an `unlink`, a `block`
and lookups still worked, and the tenant had exactly the acknowledged identifiers.

| Limit | At the refusal |
|---|---|
| `--memory=4g`, profiles of 250,000 | About 13 such profiles; the nodes had 1.4 GiB. Another tenant's links were still taken |
| One `tmpfs` of 1,200 MiB for all three | 215 MiB were free. Links were taken again once it was enlarged |

In `overload` on one shard, batches of 200 unlinks or blocks were never refused and took 20 ms at the median. Three of four like
batches of links were refused, and the rest took 83 ms.

### Known limits

- `greed` misses the neighbours' 100 ms. Large bodies and answers fill the heap of a 1 GiB node every few seconds, and a full collection takes 100 to 250 ms. Collectors with shorter pauses miss it too.
- The serial collector, which smaller nodes use, pauses for up to 290 ms while a profile of 250,000 falls apart. Its pauses also make lookups miss their 10 ms in other storms.
- [A few steps](giants-in-steps.md#what-is-left) still hold the loop for 10 to 50 ms, mostly the first time that they run.
- When all tenants together offer more than the cluster saves, lookups slow down.
- `overload` misses its figure `offered_times_capacity`. Its 400 senders each wait for an answer, and the nodes now queue that many in place of refusing them.
- Only a cut into exactly two giants avoids copying. Any other copies the pieces that leave.
- Repair takes longer than 10 s for an `unblock` or split with over about 200,000 pairs to retry, and [more than in proportion](fourth-edition.md#repair) beyond that. Other retries wait meanwhile. A split reads all the held pairs of its pieces, even those that cannot link: 300,000 [delayed other retries by 6 s](review-rules.md#on-real-nodes).
- If an identifier had over about 450 held pairs before 0.5.0, repair finds those by a pass over all the tenant's. Among five million that takes 5 to 15 s.
- A repeated hold costs seven times a repeated link.
