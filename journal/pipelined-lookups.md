# Pipelined lookups, and a path without objects

## The problem

The lookup thread took about 3 µs of an event's 15, which is 22 µs a lookup, against a roofline of 0.55. Half was the kernel's: one
`recv` and one `send` each. Valkey's driver pipelines, and ours did not. The server took pipelines, but badly:

- One lookup that waited stopped the reading of all behind it. Pipelined default lookups each took a round in turn, and collapsed.
- A pipeline looked like a client that waits for each answer, so the thread was not paced, and woke for every request.
- A connection moved to the lookup thread only while it was idle.

Prototypes on 0.5.1, at 200,000 events a second on three nodes, gave the lookup thread these µs an event:

| | |
|---|---|
| 0.5.1 | 3.0 |
| Polls every 3 ms, single lookups | 2.9 |
| And pipelined | 1.55 |
| And with no request objects | 1.25 |
| The Java client's shared requests | 2.2 |

## What we built

**Heads that are alike are not parsed.** Once a lookup's head has been parsed, the next is only compared with it, from the end of
the target on. `LookupTarget` reads the target in place, and takes only what cannot be misread: a bare plus, an empty value or an
unknown parameter goes to the router. A head that differs, as behind a proxy that numbers requests, is parsed, and then takes the
same path. The key is still checked for every lookup.

**Waits overlap.** Up to 256 lookups stand in a connection's line, and each begins its wait as it is read. The hard part was the
promise that a connection's reads never go back, since waits end in any order. So only the first in line reads the tables for its
answer and raises the connection's floor. Those behind it make a dry run, to learn whether they must ask the loop. An answer from
the loop that has been overtaken is asked for again, together with all others that have.

**The pace follows the depth.** The old rule was Little's law with one request for each connection. Now a connection counts for the most
requests that it has had unanswered in the last 5 to 10 seconds, and the interval is half of the time that those last, from 1 to 3 ms. If the
rate halves as the pace begins, the depths are forgotten.

| Option that lost | Why; none was built |
|---|---|
| A header by which a client asks to be gathered | A client library cannot know whether its caller waits for each answer. A loop over `resolve` would make 333 calls a second |
| Holding answers back now and then, to see whether more requests come | Sixteen threads that wait for their answers look like a stream until they are paced, so it would oscillate |
| Answering later lookups at once, and keeping the bytes | Their positions could be older than that of an answer before them |
| Keeping waiting requests in the input buffer | It holds pooled buffers, and a request that is passed on would have to drop the waits behind it |

## Results

Two clusters of three nodes ran at once on the same six cores of a busy Xeon, one from before these changes and one after. Each had one driver,
with 50,000 events and 20,000 lookups a second, and the kinds of lookup took turns of six seconds. Every answer was right. These are the lookup thread's µs a
lookup, of which 7.5 make one µs an event.

| | Before | After | p99 before; after, ms |
|---|---|---|---|
| Single | 21.9, 21.6, 22.9 | 16.7, 17.1, 18.0 | 56, 33, 8.9; 29, 226, 8.1 |
| Pipelined | 25.2, 27.3, 27.2 | 8.6, 8.5, 8.4 | 5.3, 2.8, 1.9; 8.5, 5.2, 4.4 |

So a pipelined lookup costs 1.1 µs an event, and a single one 2.3. **The roofline of 0.55 is missed by a factor of two.** The p99s over 10 ms are the driver's, which was as late. One driver
means one pipeline for each node, and more would cost more. The flat path and the longer interval were not timed apart. A run on six nodes passed its time limit, and gave no figures for the new code.

## What is left

A profile of one node, on a machine so busy that a pipelined lookup took 9 µs and a single one 19:

| Part, % of the thread | Pipelined | Single |
|---|---|---|
| `send` | 11 | 40 |
| `recv` | 14 | 7 |
| Tables, with the tenant's objects | 28 | 14 |
| Target, tenant and key | 11 | 7 |
| Floor, metrics and the answer | 8 | 4 |
| Sleeping, polling, Netty, and lookups that waited | 28 | 28 |

- We guessed that `recv` ran twice. It does not: three fifths of it is an acknowledgment that Linux sends from within the call,
  because several segments have gathered. Peeking, answering and then discarding would spare it, but not under Netty. With six
  drivers, twelve such calls for 27 lookups take about the whole roofline.
- The tables' time is some twenty dependent cache misses. Overlapping them [lost once](lookup-tail.md#the-cost) with nine lookups a poll.
  With 27 it may win, at most 0.15 µs an event, and was not tried again.
- A single lookup is now over half kernel, which only fewer packets can change.

The price is the median wait, which on a busy node rises from about 1 to about 2 ms, and for a pipeline from 0.1. A client that waits for
each answer, beside others that stream, is slowed to one call in 3 ms, where it was one in 1.

## Lookups in a flood of writes

A batch whose tenant had to wait went to the loop whole, with its connection. Now it stays on its thread, and `TableReads` answers
each other tenant from the tables.

We then counted why lookups missed the tables, on three nodes of one core that were offered 2.5 times their peak. Under 0.5% met a
write set that was being applied, so we did not build reading through one. From 5 to over 50% found their slice one or two epochs
behind, while deliveries took seconds. An `as_of` gets ahead of a slice in three ways:

| Way | Now |
|---|---|
| The home's publication, which no `as_of` is below | It leaves out epochs that may be undelivered, for up to 1.9 s. That was not timed alone |
| A changed profile, once its slice has stopped showing the state before the write set | As before: after 0.25 to 1.5 s |
| A client reads back a write, whose acknowledgment comes before delivery. That raises its connection's floor, and so later answers | As before, and by the promise |

The flood's driver reads back about a hundred writes a second on its pooled connections, so we take the third for the largest,
though the counts cannot tell them apart. Such lookups share one question to the home, and wait for delivery only if the epoch may affect them. With the door, and
before the changes here, three nodes of two cores had a p99 of 48, 26 and 29 ms at twice their peak of writes. **The aim of 25 ms is not shown to be met.**
Caching an epoch's filter on the reading node would spare the question, and acknowledging only after delivery while deliveries are slow
would remove the cause. Neither was tried.

## Tests

`PipelinedLookupsTest` ends the waits by hand, in any order, and holds 600 mutated targets against the router's answers. It catches
four planted bugs: a head with another key, a tenant with the same hash, a bare plus, and an overtaken answer.

## Whether to give the millisecond back

The longer interval also holds for single lookups on idle connections. Two clusters of three nodes ran side by side on an EPYC, at 140,000 events a second. It is one run.

| Longest interval | Lookup thread, µs an event | Median and p99, ms | With default lookups: all but the compiler, µs an event | Median and p99, ms |
|---|---|---|---|---|
| 1 ms | 3.76 | 0.9, 3.5 | 23.2 | 1.9, 11.0 |
| **3 ms** | 3.42 | 1.3, 8.6 | 21.0 | 2.5, 11.0 |

So it buys a tenth of the thread, and a tenth of everything with default lookups, whose rounds get larger. It stays. In that run default lookups added 4.7 µs an event, timed
14 seconds after the first of them, and so partly in code that was not yet optimised.

A new profile of single lookups, at 17.3 µs, has 28% in `send`, 8% in `recv`, and 8% in sleeping and polling. The tables and the tenant's objects take 23%, the head and target 7%, and the metrics 2%.
No Java method has over 4%. We changed nothing here.
