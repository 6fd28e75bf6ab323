# The beat

## Problem

With every message and sync done at once, a node on field traffic synced about 350 times a second and woke for every packet.
On small machines each of those costs as much as dozens of events. But a write must still be acknowledged within 250 ms
at p99, a request waits for the slowest of its 650 tenants, and a lone write must not wait at all.

Figures are from 18 two-core machines, with the settings switched in running nodes.

## When to beat

| Sign of a busy node | Why or why not |
|---|---|
| Events a second | Four connections of full batches would be paced, and would fall to a sixth of their rate by estimate |
| A budget of frames a second | It is always spent in full, so half the traffic costs twice as much an event |
| Writes in flight | Only gateways know it |
| **Tenants' batches a second** | Every node can count them. It rises smoothly, so a sender that waits for its answers settles and does not swing |

The period is also at most 3 ms and one for each peer. With the full beat on three nodes, a collector with a request for
each tenant had an ack p50 of 80 ms and a p99 of 833, against 16 and 30 on 0.2.0, since its connections were all waiting.

## What to hold

The first version held every message of a write until the beat's end, as the floor does.

| Writes alone at 270,000 a second, one or two runs each | µs an event | Ack p50 | Ack p99 |
|---|---|---|---|
| No beat | 37.1 | 117 | 163 |
| 10 ms, everything held | 27.4 to 28.5 | 245 to 260 | 314 to 345 |
| 10 ms, no calls held, an epoch every 100 ms | 28.2 | 195 | 245 |
| 16 ms, no calls held | 24.8 to 25.6 | 217 to 223 | 294 to 299 |
| 16 ms, only gateways' calls held | 24.8 | 237 | 305 |
| 20 ms, no calls held | 24.3 | 258 | 349 |

**The wrong guess was that holding an epoch's questions would merge frames.** A node has about ten messages a beat for
seventeen peers, so few share one. And a round to several slices nearly always took two beats, since one of them had just
missed its own. A spread write took some 23 beats. What the beat really saves is syncs and Raft entries. So an epoch's
rounds go at once, and the epochs themselves are spaced.

## Each part by itself

At 200,000 events a second with lookups, three runs each. The base is a beat of 16 ms and an epoch every 80.

| | µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|
| Base | 35.5 to 38.7 | 302 to 382 | 13 to 32 |
| No beat | 47.4 to 48.8 | 152 to 254 | 11 to 14 |
| A beat of 8 ms | 38.3 to 40.1 | 241 to 434 | 12 to 20 |
| Gateways' calls not held | 36.7 to 38.6 | 391 to 591 | 16 to 24 |
| Epochs not spaced | 35.2 to 37.6 | 321 to 396 | 13 to 16 |
| The loop polls its sockets once a millisecond | 33.4 to 37.7 | 316 to 704 | 13 to 26 |

The beat gains 23%. The default is 10 ms, since 16 missed the wait in every run. Spacing showed nothing at 16 ms, where an
epoch takes about 80 ms anyway; it is kept for the shorter beat, at which it was not timed by itself. Polling less often
gained nothing that stood out from the noise, added 0.8 ms to the median lookup, and was not kept.

## Where a spread write waits

Timed inside the homes at 180,000 events a second, with a beat of 16 ms, an epoch every 96 and no helpers. Median and p95, in ms:

| | In the queue, for its oldest write | Draft | Commit | Run | Deliver |
|---|---|---|---|---|---|
| Epochs of about 160 events | 90, 96 | 5, 14 | 23, 48 | 1, 3 | 27, 51 |
| Of about 2,400 | 91, 97 | 10, 49 | 24, 45 | 4, 11 | 43, 58 |

- **Clients are acknowledged before delivery.** Reads wait for the slices by themselves, so this took a stage off the wait. In one
  pair of runs at 270,000 the ack p50 was 289 ms against 316.
- **A helper drafts only while epochs overlap.** It adds two hops of a few hundred KB. In single runs at 270,000 the ack p50 was 259 ms
  without helpers and 289 to 327 with them.
- **A tenant's writes may wait 400 ms before more are refused, not 150.** A large tenant's writes always wait for one epoch, so
  the old limit left almost no slack: with it, new nodes refused a million events in their first 45 s at 135,000 a second. Nodes
  whose code is not compiled yet still refuse some.

## Retries need a budget too

After a restart of every node under field traffic, no node finished loading for as long as the traffic lasted. Some 14,000
calls on each node were retrying on timers of their own, and took all of the loop. Now each group has a gate that lets 400
retries through a second, and opens when one of them is answered. The same reading showed that every write that waited over
150 ms asked another replica who leads; they now share one answer, and need none while the leader is answering others.

## Forwarded appends

Timed again on one tenant of 12 partitions, with full batches on 64 connections: 161,000 to 209,000 events a second with
them and 176,000 to 192,000 without. That is no gain, but the busiest node used only 0.8 cores, so it was not the traffic that
they are for. They stay until they have been timed on a home whose network is the limit.

## How far these figures can be trusted

The waits depend heavily on the hosts. An hour before [the final runs](field-benchmark.md#18-machines), commit `71d5748` had an ack p99 of 249 to 382 ms and a lookup p99 of 10 to 12 ms at
180,000. Run again beside those runs, it had 700 and 46. The 3 ms and one for each peer is an estimate of a beat's cost, and was not tuned.

## The beat and the tick, as of 0.5.0

A packet, a sync or a wake-up costs as much as dozens of events. So a node that takes many small writes works to a beat:
it gathers mixed batches, proposes one entry for each shard, syncs once, and then sends each peer its small messages in one frame. An epoch's questions and all reads go at once.

A busy node also has a *tick* of three to six beats, which goes by the wall clock. A shard holds collectors' calls back until a tick, for up to 48 ms,
so that one entry carries many, and each tenant's parts in it run as one batch. It stops waiting once all its recent senders wait for it. The node's spread tenants draft their epochs
together, shortly before every second tick, or before every tick if 96 KiB of events wait by then. A tenant does not wait for that with its first write after a lull, or with 800 KiB of events.

| Tenants' batches a second on the node | Beat |
|---|---|
| Up to 2,000 | None: everything is done at once |
| 2,000 to 8,000 | Rises evenly |
| More | 3 ms and one for each peer that the node writes to, up to 10 ms or what `idgraph node --beat` says |

On a full beat a whole tenant's write takes about three beats, and a spread tenant's up to about twenty. A sender that waits for
each answer then needs more connections for the same rate. `--beat 0` gives the shortest waits, for more CPU.
