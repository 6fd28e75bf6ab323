# Lookups on a thread of their own

## Problem

Lookups shared the loop with writes and checkpoints. With three nodes of two cores, offered 100,000 events and 26,667 lookups a second,
the loop was 86% busy, and a lookup took 21 ms at the median and 360 at p99. A lookup also cost 24 to 45 µs, which at 2 for every
15 events is a third or more of what an event should cost.

## Method

Unless a figure says otherwise, it is from 8 cores of a shared virtual machine whose other cores were busy. Its speed swung by a factor
of two, and the drivers were often over 10 ms late at p99. So variants took turns of 0.75 seconds within one run, and the tails from there
mean little. Traffic went over loopback without TLS, and `idgraph bench` checked every answer.

## The lock

**Chosen: the tables void a stamp, and nobody ends a write.** A first design had the command runner open and close a sequence lock. Three
rewrites of the writers were under way, and a forgotten call would have given wrong answers or a crash. Now each table voids the stamp
before it changes. After a turn of work the replica publishes an immutable state with a new stamp. Forgetting that only sends lookups to the
loop. A repeat changes only marks, so it publishes a new position under the old stamp, and disturbs no reader.

A slice's lookup table has a lock of its own, since a spread tenant's lookups read nothing else. Under field traffic 0.03 to 0.2% of
lookups met a write. They ask the loop, which is the simplest way to wait for it. We did not build the planned retry by timer.

The slot table's directory and shift change apart. A reader works the shift out from the directory's length, so nothing has to be
published together.

## Freshness without the loop

A whole tenant's replica may answer while it is under 8 seconds behind. That depends on the shard's log and the tenant's queue, which change
with every batch. Instead the loop visits each tenant that is being read, and vouches for its published state. The same visit reports the
number of lookups to the balancer, and keeps a spread tenant's proofs coming. Visits once a second, 128 to a turn, took 9 ms a second with 10,000
tenants, in turns of nearly 2 ms. They now come every 2.5 seconds, 48 to a turn, and stop after an idle minute.

## The cost of one lookup

The lookup thread's CPU time at 8,900 lookups a second on each node. Each is the median and range of seven turns.

| Variant | µs | Median wait, ms | |
|---|---|---|---|
| Straight path: no lease, turn or future | 35.6 (32–38) | 0.17 | |
| And a table of tenants by name, in place of three maps | 35.8 (32–38) | 0.17 | Kept. Profiles show 0.7 µs in place of 1.2, which this cannot resolve |
| That, and sending a poll's answers in a row | 34.6 (30–37) | 0.18 | |
| That table, and one poll a millisecond | 28.7 (25–30) | 0.89 | |
| All three | **25.7 (24–30)** | 0.94 | Kept |
| And reading all sockets before parsing any | 26.2 (22–29) | 0.92 | Dropped |

In an earlier run, intervals of 0, 0.5, 1 and 2 ms gave 39.3, 37.9, 34.1 and 32.5 µs.

We guessed that our own code would hardly count beside the kernel's. It is half, because each wake finds cold caches: the same
code takes 2.5 µs when it runs warm. Of 28 µs under field traffic, `send` takes 9.4, with the receiver's TCP and its waking. Receiving, polling and sleeping take 3.5, the tables
4.7 in some twenty dependent cache misses, and the head, route and key 2.5. Overlapping the misses of one poll's lookups might save 3 µs, and was not tried.

An older design of the pace watched for the rate to fall, and backed off. That lets a client be slowed before it is noticed, and takes any lull for it. By Little's law,
connections that each send less than one request an interval are not what limits their clients, so that is now the whole test.

`experiments/lookup-cost/at-rate`, three rounds, without writes. The process's figure includes what an idle node does anyway.

| Lookups a second | Valkey `GET`, µs | Single: lookup thread; process | 16 pipelined: lookup thread | Batch of 16: lookup thread |
|---|---|---|---|---|
| 9,000 | 21.9, 21.5, 21.4 | 25.4, 24.7, 24.9; 30.3, 31.1, 38.3 | 10.4, 7.8, 11.0 | 11.4, 7.7, 10.5 |
| 100,000 | | | | 3.5, 3.4, 4.4 |
| Saturated | 9.3, 7.6, 9.6 | 15.1, 8.7, 14.6; 17.3, 9.2, 16.1 | 2.5, 2.5, 3.0 | 1.6, 2.4, 1.6 |

Before the pace the process took 35.7 and 36.1 µs at 9,000 a second.

## Positions that clients pass on

An epoch reaches its slices at different times. A client that saw a new version on one slice passed it to the others, whose lookups
fell to the loop and asked the home. The busier the loops, the more did. Slices now keep what a write set overwrote in the lookup table for 250 ms.
At 150,000 events a second on three nodes, one node's share of such lookups fell from 5.5% to 0.4%, in one run each.
A lookup that has found its slice behind also no longer asks that slice again before it asks the home. That was not timed alone.

## Default lookups

At first every lookup that had to wait took its connection to the loop. Under load that fed on itself, and two thirds of one node's lookup
connections ended up there. Now a single lookup waits on the lookup thread, and only its question goes to the loop. With default lookups at
100,000 events a second on three nodes, whose loops were three quarters busy:

| | p99 whole; spread, ms | Loop, µs an event | Lookup thread |
|---|---|---|---|
| Connection on the loop | 15.5; 18.9 | 22.2 | 0.1 |
| **On the lookup thread** | 9.0; 12.3 | 19.6 | 6.3 |
| The same with a pace | 18.7; 26.6 | 18.8 | 5.5 |

So a default lookup costs about 26 µs more in all, and the loop, which limits a node, 20 less. Lookups that wait do not bring on the pace.

We guessed that they mostly waited for their tenant's turn in a burst of writes. Running such tenants first
(`experiments/lookup-cost/awaited-first.patch`, for `4ba40f58`) gave a p99 of 10.8 ms against 12.0 in one run, and 23.7 against 20.0 in another. Timing each stage showed
why: nine in ten never wait for a turn. The leader's proof took 1.3 ms at the median and 5 at p99, and the rest of the tail was the collector's, on any of three nodes.

## Six nodes

An idle machine of 32 cores had six nodes of two, and six drivers that offered 400,000 events and 53,000 lookups a second. The variants took turns within each of three runs.
In the first the cluster was overloaded, with writes waiting 11 seconds, and 7% of one node's lookups went to the loop. The drivers were 4.4, 2.4 and 2.6 ms late at p99.

| With `at_least` | Lookup thread, µs | Median, ms | p99, ms |
|---|---|---|---|
| No pace | 40.0, 45.5, 44.8 | 0.77, 0.25, 0.24 | 305, 9.0, 9.8 |
| **1 ms** | 32.1, 32.1, 30.2 | 1.21, 0.99, 0.99 | 255, 6.7, 6.8 |
| 1 ms, without the short time slice | 31.2, 31.5, 30.8 | 1.48, 1.03, 1.03 | 243, 7.7, 6.7 |
| 2 ms | 29.2, 29.5, 28.9 | 2.29, 1.74, 1.72 | 277, 7.4, 7.5 |

The aim of 4 ms is missed. The short slice shows only at p90: 1.7 and 1.9 ms, against 2.3 and 2.1. Lookups of a position that had just been acknowledged took 1.4 to 1.8 ms at
the median, and 270, 12 and 13 at p99.

**Default lookups miss their 10 ms by far at this rate.** Writes alone keep a loop 60% busy, and with the rounds the busiest reached 87 to 95%. The three runs saved 354,000, 363,000 and 290,000 events a second,
with a lookup p99 of 2.8, 1.8 and 10 seconds. In the last, the host took cores away, and 14,902 lookups were given up. No answer was wrong.

Each such lookup still has its own futures on the loop, and each spread tenant its own call. The next design should have the lookup thread ask once a poll for all its tenants'
positions, in one message to each node, and read the tables itself. Lookups that find a slice behind should share their question to the home in the same way: nothing sheds them, and they may be what keeps an overloaded cluster so.

## Tests

- `LookupRaceTest` checks 100 million answers of two real threads, beside growth, erasures, unlinks, moves, reloads and restarts. It ran on x86 only.
- `SharedReadTest` runs a writer between the steps of a read, and so catches a reader that checks only at the end every time.
- The simulator's clients hardly ever met a half-applied write set: a stamp that outlives its write passed 150 seeds. It now also reads between every two tasks, and the first seed catches that.
- The expected failure in `LateAnswersTest` now gets its connection onto the loop with a batch, since a single lookup no longer goes there. A new test there shows that single lookups keep their limits.
