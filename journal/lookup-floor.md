# The floor of a lookup's cost, the driver's lateness, and default lookups on several loops

## Problem

The lookup thread took 4.55 of an event's 17 µs, which is 34 µs a lookup. The aim was 2 µs an event, or 15 a lookup. The p99
was 4.5 to 7 ms against aims of 2.5 at 240,000 events a second and 4 at 400,000. Default lookups missed their 10 ms.

## The cost

The thread does nothing but lookups. Each makes one `recv` and one `send`, and about ten share one timed sleep and one poll.
A profile of six nodes at 400,000 events a second shows no second read, timer descriptor or `eventfd`.

| Part | µs a lookup |
|---|---|
| `send`, which on loopback includes the client's TCP and waking it | 13.5 |
| `recv` | 2.2 |
| Sleeping and polling | 2.6 |
| Finding the tenant, its view and its record | 6.1 |
| Head, route and key | 3.2 |
| Netty, metrics and the answer | 6.7 |

These machines have no hardware counters, so cache misses were not counted. The last three rows take 16 µs, and a whole
[pipelined lookup](lookup-thread.md) takes 2.5 when the thread is saturated, so we put most of them down to cold caches.

`experiments/lookup-cost/echo.c` does only the system calls. These are its µs a request at 8,900 a second, in runs of one second.

| Poll interval; clients | A busy machine | A machine of its own |
|---|---|---|
| None; six that sleep | 36.7, 35.1, 38.7 | 27.5, 27.1, 38.4 |
| 0.3 ms | 34.5, 33.5, 34.4 | 28.7, 26.3, 32.5 |
| **1 ms, as the node has** | **28.3, 25.8, 27.0** | **24.0, 19.1, 27.5** |
| 1.5 ms | 26.3, 23.6, 23.7 | |
| 1 ms; one that sleeps | 18.0, 17.6, 19.3 | 13.7, 11.8, 17.8 |
| 1 ms; six that spin | 16.5, 16.0, 17.0 | 13.3, 11.0, 13.6 |

**So the aim is below the floor, and the cost is unchanged.** The echo's clients sleep more deeply than the benchmark's, so its
figure is somewhat high, but the node's own system calls take 18 µs too. A shorter interval loses most of the pace's gain.
Drivers that spin would flatter the node, so we left them sleeping. Pipelining and batches remain the way to a cheap lookup.

Giving all lookups to one loop's objects, to halve what must be in the cache, showed no gain: 4.53 µs an event against 4.26.

## Method for the waits

Three nodes of two cores, with two loops each, had one `idgraph bench` on two more cores of a busy machine. So 120,000 and
200,000 events a second stand for 240,000 and 400,000 on six nodes. Variants took turns of two seconds, five to nine each, and a figure
pools one run's turns. No answer was wrong. Four runs on six nodes say little, since their hosts withheld 4 to 45% of the cores.

## The driver

The driver was 11 to 16 ms late at p99 in a run's first timed seconds, and mostly under 1 ms later. We guessed that the JVM recompiled
the senders as the timing began, and made the warm-up run the same code. That changed nothing, and was taken out again.

The collector's log showed the cause. ZGC first collected at 2.9, 5.8 and 8.7 GB, and most of the lateness ended when the heap stopped growing.
The driver now collects every two seconds, and its heap stays under 1 GB.

| At 200,000 | The first three turns, ms late at p99 | Later turns |
|---|---|---|
| Growing heap | 16.5, 16.3, 2.8 | 0.1 to 0.9, but twice over 10 |
| Collected every two seconds | 3.2, 4.2, 0.6 | 0.3 to 9.5, with a median of 0.8 |

The second run's host withheld 1% of the cores, and the first's almost none. So we cannot say whether the frequent collections cost something.

The driver's lookup thread also raises its priority, as the node's does. It then waited for a core 0.3% of the time in place of 2.5% in one run,
0.5% in place of 1.0% in another, and no less in a third. In the second, the lookups' p99 was 5.2 and 6.8 ms with it, and 7.7 without.

## What remains of the tail

At 120,000, the five turns with that priority had a p99 of 7.3, 1.8, 2.4, 1.5 and 3.7 ms, with the driver's heap still growing. At 200,000 the nodes paused for 9 to 23 ms
every 2.3 seconds, which alone put 1.0% of lookups over 2.5 ms. **Neither aim is shown to be met.**

With the parallel collector, pauses took 5 to 18 ms and that share was 0.55%, in one run. An event makes 4.1 KB of garbage on three nodes
when a quarter of its lookups are default ones, and only 0.23 KB of it on the lookup thread.

## Default lookups

A connection belongs to one loop. With two loops, half of a whole tenant's default lookups therefore made a call of their own, over TCP, to the
other loop. Each loop also asked every spread tenant's home. `LoopApis` now passes a single default lookup to the loop with the index of its home's leader.
Lookups with `at_least` stay where they are, since a loop that took them over after an election would lack a recent proof.

A whole tenant's lookup also waited up to 2 ms to leave with the spread tenants' questions, though the leader paces its rounds anyway.

| Each adds to the one before | At 120,000: median, p90, p99, ms | Loops, µs an event | At 200,000 | Loops |
|---|---|---|---|---|
| Before | 2.9, 6.4, 16.3 | 18.3 | | |
| On the leader's loop | 2.5, 5.2, 14.7 | 16.6 | | |
| **No wait for the departure** | **2.3, 4.0, 8.8** | 15.3 | **3.0, 5.9, 14.1** | 11.4 |
| That, but on the connection's loop | | | 3.6, 9.2, 24.6 | 12.8 |

So the 10 ms held at the lower rate, and **are missed at the higher**. There, pauses on any node put 0.8% of lookups over it, and spread tenants' other waits 1.2%.
A later run at 200,000, with the parallel collector and a profiler, had 8.9 to 24 ms in seven turns, and 126 and 168 in two in which the driver was late too.

| Tried and dropped | p99, ms | Without |
|---|---|---|
| Departures every millisecond | 8.8 | 8.8 |
| A leader's rounds at most every 2 ms | 11.2 | 8.8 |
| A time slice of 0.3 ms for the loops | 10.1, and 17.3 at 200,000 | 8.8, and 14.1 |

A core for each loop, more priority for the loops, yielding after each turn and a real-time lookup thread were tried only on hosts that withheld cores, and are undecided.

The loops still wait for a core 12 to 18% of the time, and a round crosses up to four of them. Answering probes on the lookup thread would take one out, and was not tried.
