# Overlapping deliveries

## Problem

A spread tenant delivered one epoch at a time, and a delivery takes about five round trips. Loopback hid that. With delay between the nodes, one
tenant of 24 slices on 0.5.1 fell while its home's loop idled. A crude prototype trusted calls to arrive in order.

| Added round trip | Thousand events a second | With the prototype |
|---|---|---|
| 10 ms | 239 to 294 | 248 to 349 |
| 20 ms | 131 to 190 | 188 to 211 |

It gained 19 to 61% in four pairs of six, and lost 1 and 16% in two. Larger epochs did not help. The target was 450,000 at 10 ms.

## Design

A write set that comes out of order looks like one from a lost history, and has the slice ask for a census. So an early one comes by a call of its own, from
level 3, which names the epoch that it follows. The slice's leader (`WriteSetOrder`) holds it until that one is proposed, for up to a second. Replicas check the
order as before, so the hold only saves time. If it is refused, the home sends it again in the usual way once the one before has arrived.

- **Refusing without holding** was simpler, but by reasoning it never recovers. Once one write set goes the slow way, each later one is sent before its
  predecessor has been resent.
- **Only plain epochs overlap.** A move, a leap and a write set of several chunks wait for all before them, and all after wait for them.
- **Only a tenant in a rush runs ahead,** by three deliveries. Our first version let every tenant, and three tests of late writes behind a stalled slice failed,
  since their writes were saved in time. A calm tenant gains nothing by it, so the code changed and the tests did not.
- A draft may miss 16 MiB of write sets in place of 4. Beyond that the home waits for deliveries, which bounds its heap.

## Measured

Six nodes of two loops shared eight cores of a busy Xeon, without TLS or lookups. A light driver that checks no answers kept 160,000 events in flight, and 80,000 in a backfill. Each node
delayed what it received by 5 ms. Variants took turns of 8 seconds in running nodes. Figures are thousands of events a second.

| Traffic | One at a time | Overlapping |
|---|---|---|
| 200,000 visits at once | 242, 293, 318 | 377, 388, and 329 under the profiler |
| The same, without delay | 475 | |
| Backfill | 196, 213 | 258, 291 |
| Backfill, an earlier run | 196 | 243, and 218 with the old 4 MiB |
| 20,000 visits at once | 274, 272 | 298 |

**The target is missed.** A later run, while other work took more of the machine, had 350 and 274 with overlap, and 368 without any delay. Offered 350, it saved 299 with overlap and 274 without.
So the round trip is no longer the limit here. An epoch of 27,000 events took 75 to 100 ms to draft, 140 to commit and run behind another, and 75 to 100 to deliver, with the loop two thirds busy.
Each turn began with new visits, which understates a steady rate. These did nothing beyond the noise in that run and the one before:

| Variant | |
|---|---|
| Three epochs proposed at once, in place of two | 390; with four drafts 315 and 290 |
| Epochs of 15,000 events, with four or six under way in each stage | 342, 344 |
| A draft may miss 64 MiB | 253 |
| Known repeats are screened even where a helper drafts | 325 |

**Short visits gain least.** Such a visit lasts 200,000 events, so most of its repeats are drafted before its first link has reached a slice. They are unsettled by
the catch-up and go through the rules, which took 1.1 of the loop's 3.4 µs an event under the profiler. Real visits last minutes.

Our first run showed 600,000 for every variant. Its script gave each turn the same seed, so no link was new.

## What stands in the way

The home's loop took about 1.7 µs an event, so 450,000 would keep it three quarters busy. Its profile with long visits:

| Share | |
|---|---|
| 21% | Running events: new links 7%, unsettled repeats 5%, `RecentLinks` 3% |
| 20% | The slices that share the loop, with their checkpoints. A larger cluster moves those away |
| 13% | Catching up |
| 12% | Lookup entries, mostly SHA-256 |
| 9% | Sending and logging |

A draft also waits for the slowest of its slices' leaders. Asking another replica after a while was not tried.

## The epochs' own messages and syncs

They were **not cut.** Six nodes at 130,000 events a second of field traffic, with 24 spread tenants, sent 27.9 messages and made 4.4 syncs for 1,000 events. Sockets, polls, Raft and the log's
writes came to about 2.9 µs of 13.6 in one profile. They go by the tick and not by the event, so at 400,000 that would be about 1 µs, of which epochs cause just over half.

A tick has three bursts: epochs' entries, their write sets, and collectors' entries. Either of the first two could join the third, which by this arithmetic saves 0.2 to 0.3 µs.
Both were [tried before](spread-in-real-nodes.md#when-epochs-begin) without a confirmed gain, and both make deliveries later, for which default lookups wait. A run to count them again was lost to an overloaded machine.

## Checks

`OverlappingDeliveriesTest` has a round trip of 10 ms on simulated time, with lost and overtaken write sets, and at level 2. It fails if a held write set is never released,
or a refused one counts as delivered. In 24 seeds of the simulator, 404 of 5,855 epochs went early. It catches an early write set that is never sent, but in 150 and 250 seeds caught neither
that second bug, nor one in which an early delivery vouches for those before it. The replicas of all 24 shards compared equal after two of the runs above. After a third, `compare` had not ended in
two and a half minutes, probably for [this reason](bugs/comparison-takes-minutes.md). The test now also fails if an early delivery vouches for those before it.
