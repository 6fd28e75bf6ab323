# Lookups that wait, and the flood

## Problem

Past its best rate the cluster saved half as much, and default lookups overloaded it at 400,000 events a second. [We suspected](duel.md) that each lookup
which found its slice behind asked the home by itself.

## Method

Six nodes of two cores ran on a virtual machine whose other half was busy with builds, and shared its disk. There the drivers of `idgraph bench` were seconds late.
So a small driver in C made traffic of the same shape from four cores. It checks only that `as_of` reaches `at_least`.
Variants took turns of 4 to 14 seconds within a run, and each figure is one turn. Small differences mean nothing.

## Slices that are behind

A write is acknowledged before its epoch is delivered, so a client's position is often ahead of a slice. Such a lookup asked the home, and the node kept the view that it got.
Every later lookup above the proof's position then took that view, and needed its undelivered epoch, though the slice's own position was enough. So each question caused more.

Now a lookup that falls short under a newer view tries the proof's. Those that still fall short share one question with all their keys, which the home answers without waiting,
so that one client's wild position delays nobody else. Their `as_of` stays at what they asked for.
At 400,000 a second, 0.9% of lookups were behind in a turn with the old code, which was still draining a backlog, and 0.14% in the next with the new. Later turns had 0.04 to 0.8%.
Offered 1.4 million it was 1.9% against 1.0%. The two changes were not timed apart.

The plan was one question for each shard or peer. We kept one for each tenant, with at most two open. A node's departure has few tenants for each shard, they share a packet anyway,
and a common answer would wait for its slowest tenant. Lookups sent to a node without the replica still make a call each.

## Default lookups

At 300,000 events a second, in two passes. The first pass's first three rows were draining a backlog, and are left out.

| Each adds to the one before | Median, ms | p90 | p99 | Loop, µs an event | Lookup thread |
|---|---|---|---|---|---|
| A round a millisecond, one open | 3.2 | 7.9 | 18 | 13.0 | 6.5 |
| Their steps go first on the loop; two open | 2.4 | 5.9 | 25 | 13.3 | 6.4 |
| A tenant that is waited for runs out of line | 2.5 | 5.9 | 18 | 13.2 | 6.3 |
| Paced polls, and a round in 2 ms | 3.7, 3.7 | 7.5, 7.2 | 19, 22 | 11.1, 12.8 | 5.1, 6.0 |
| **The loop's answers wait for the next poll** | 3.9, 3.9 | 6.5, 6.5 | 14, 12 | 11.6, 12.1 | 5.2, 5.3 |

Running out of line showed only beside the backlog, where the p90 fell from 22 ms to 9 while the backlog shrank too. That is weak evidence. It gives a tenant at most half as many turns again.

With [the lookup thread's priority](lookup-tail.md) and shorter pauses, the p99 was 9.2 and 9.7 ms at 240,000. At 400,000 it was 23 to 65, so the aim of 10 is missed there.
On a machine of its own, with two loops a node and the host withholding some CPU, `idgraph bench` had 20 ms at 240,000 on new nodes and then 18 at 400,000, with all events saved.
With one loop they add 3.9 µs an event to the loop, which is then 70 to 78% busy. Of that, 0.8 is sockets, 0.6 reading the tables, 0.8 writes that run slower in between, and the rest calls and futures.
Not tried: reading the tables on the lookup thread, and letting a follower's question count as its vote for the leader.

## The flood

**Our suspicion explained little of it.** Offered 1.4 million, the cluster saved 345,000 with shared questions and 339,000 without, against a best rate of about 550,000 on that machine.
That traffic has 187,000 lookups a second. At 26 µs each, 16 of them in the kernel, they take 0.55 to 1 of each node's two cores, and the busiest lookup threads cannot keep up.
Refusing bodies takes 0.1 of a core. The writes get what is left.

On a machine of its own, with two loops a node, the cluster saved 624,000 of 700,000, and 534,000 and 695,000 of 1.4 million, with a lookup p99 of 336 and 58 ms. The aim of 25 is missed.
Another run there, with `idgraph bench`, saved only 253,000 while the host withheld CPU and the drivers were 16 seconds late. Its answers were right.

A follower now tells its leader when it is behind, so a node that leads nothing slows the write window too.
The window also swung between its limits, since it regrew eightfold in about a second. It now grows by 5% a period for two seconds.
Offered 800,000, turns with that saved 336,000 and 473,000, and one without it 413,000. The first had checkpoints and full collections, so the gain is not shown.

In one run all writes stood still for about six seconds, with idle loops and nothing in the logs. We suspect the shared disk, and did not see it again.

## The probes that were not correct

Three runs of [an earlier flood](write-window.md) ended with `correct: false`. Its replay overwrote the first digits of cookies and logins with a counter. Where a real login began with those
digits, it linked a forged cookie to that person, and the benchmark rightly found a mixed profile. Those events alone give that verdict at no load. By their number they should have spoilt
a third to four fifths of the runs. The messages of two of the runs are lost, so for those this is an inference.
