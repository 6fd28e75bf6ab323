# Stamping a stream

## The problem

A trial of 0.5.1 could not get profile IDs onto a stream without code of its own. The obvious Kafka Streams `mapValues` managed 76 events a second.

## Decisions

**A failed lookup.** A node saves a link even if the lookup of its profile fails, and then leaves the fields out. On a stream that would look like an erased person, for good.

| Option | Verdict |
|---|---|
| Write the record with only its status | A kill or a quota would silently cost IDs |
| Look the ID up afterwards | Only a node knows which identifier is the strongest, after normalising and aliases. Both clients would need a second, ordered stage |
| Send only that link again | It would pass later unlinks and erasures |
| **Send all again from that link on** | It is what a lost answer already causes, so it needs no new promise. The writer keeps each first result and adds the profile |

The price is that a tenant over its quota of lookups spends some of its quota of events twice, so the writer halves its batches then. A node of 0.5.1 answers for a link's
*first* identifier, which may be a shared browser's owner. It sends no `profile_of`, so the same rule does not believe it.

**Partitions.** Kafka's own partitioner scatters records without a key, which breaks their order. So input partition *p* goes to output partition *p* modulo the count.

**Order after a failure.** The producer has one request in flight and never gives a batch up. At the first refusal its callback closes it, since it would otherwise write the next batch.
A producer that never gives up also waits for ever for a deleted topic, so `OutputTopic` asks about the topic after five seconds without progress.
A refused record stops the source. As a dead letter it would be a gap in the output that its readers could not see.

**A stamp that came with the record** is dropped, although other headers are unchanged. An erased person's record would otherwise keep somebody's ID.

Designing this found [a wrong answer](bugs/erased-link-gets-next-holders-id.md). The ID is read shortly after the write, and not at its position. If the identifier
may have passed to somebody else within that moment, the record has no ID. The measurements below are from before that check.

## Measurements

These are single runs. Three nodes, the broker and the client shared two cores of a machine with more busy threads than cores. Most events were repeats.

| Interface | Events | Seconds, plain / with IDs | Client CPU | Nodes' CPU |
|---|---|---|---|---|
| Kafka | 1,000,000 | 14.1 / 18.4 | 10.6 / 18.5 | 12.6 / 11.7 |
| Kafka | 100 | with IDs 3.9 | 4.7 | 0.3 |
| Java | 1,000,000 | 6.6 / 9.8 | 4.8 / 6.7 | 7.7 / 8.7 |
| Java | 100,000 and 100 | with IDs 2.0 and 0.6 | 3.2 and 1.6 | 0.7 and 0.1 |
| Java, spread tenant | 300,000 | 4.0 / 5.0 and 5.8 | 3.5 / 3.7 and 3.8 | 3.4 / 3.4 and 5.7 |
| Python | 1,000,000 | 6.6 / 10.3 | 5.4 / 5.9 | 5.2 / 7.4 |
| Python | 100,000 and 100 | with IDs 1.2 and 0.03 | 0.8 and 0.2 | 0.9 and 0.03 |

The worst gap was a trickle's delay from topic to topic: 36 and 35 ms at the median, and 49 and 46 at the 99th percentile. Results were taken only every 20 ms, and the producer lingered
for 5. Polls of 2 ms just after a send, and no lingering, gave 14 and 13 ms, and 29 and 25. The two were measured together. Of the 8 s that IDs add to Kafka's CPU, 4 are its producer and 2.5 the compiler.

A broker that was killed for 12 s during 300,000 records of a spread tenant left all of them in order and with IDs, and 59,016 repeats. A topic whose `max.message.bytes` was 3,000
also got all, at a fifth of the rate, since each batch was split.
