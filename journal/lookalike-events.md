# Events that look alike

Three faults had one event that can need two results. We first held all three impossible to fix. A model testing the rules
refuted two and a half of those arguments, and the fifth edition has the fixes. `LookalikeEventsTest` shows each, and what is left.

## A link that comes again with a new time

Without an `id`, no fix is possible. These two histories send the same bytes, and need different results:

1. A link at time 1, an unlink at 2, and the first link again, stamped 3. The pair must stay retracted.
2. A link at time 1, an unlink at 2, and a new sighting at 3. The pair must link.

With IDs, a pair that has had *n* links needs *n* IDs to answer both rightly. At 16 bytes each, 1.5 million events a second would
add 2 TB a day to each replica. So a bounded record must err.

| Record | How it errs | Verdict |
|---|---|---|
| A Bloom filter for each pair | It takes new links for old. With 256 bits and two probes, that is 29% after 100 links and 96% after 500 | Worked out, not built. A busy pair would never link again after an unlink or a revert, though its sender did nothing wrong. Each repeat would also write to the shard of each of its pairs |
| **The tenant's latest IDs** | It forgets old links, which then act as in 0.5.0 | Built, as `RecentLinks` |

The home keeps a 64-bit hash of each link's ID and identifiers, in ring buffers of 1,024. There is a place for every one or two identifiers, from 8,192 to
4 million. That covers a sender's retries, but not the replay of a long history with new times. A link that is found there undoes no
retraction, confirms no held pair by a later day, and brings no erased identifier back.

It costs 4 to 8 bytes an identifier. `ApplyBenchmark field` took about 1.3 µs an event without it and 1.6 with it, on a crowded machine. A first version
rewrote one set of a cache in the tables for each link, and took 2.4. If every link is from a fast clock, the records of the last section make that 3.8.

## An unlink or block that is resent after a loss

The log that is left has a link at time 1. After the recovery come a link at 3, and an unlink dated 2 that had been lost.

The home keeps the tenant's *present*, the highest time of a link that was at most a minute ahead of its receipt. At a leap it notes
that time, and when the next event is received. An unlink counts as lost if it is dated between an hour before the first and the second.
A mark above the present that survived must have come since, unless it is among its identifier's fast times. So a survivor from a fast clock loses.

Sparing the pair would be wrong: it may be linked only by a confirmation that the unlink had ended. So the unlink acts, the newer link
stays as a plain held pair, and repair judges it. A block that an unblock has overtaken in the same way is `stale`.

Without a `ts`, a resent unlink is a new one in every byte. An older one is taken for a late first delivery, which errs towards a split.

## A fast clock before an erasure

She was seen at day 20 by a fast clock, and is erased on day 0. That link must change nothing when it comes again, and one of day 1 must count.

For each identifier with a link that is ahead, the home keeps the lowest and the highest such time, until they have passed (`EventTimes`).
Her floor covers all times up to the tenant's present, and that span. It travels with the floor through restores. A list of each time
was rejected, since it would grow with every event of a fast device, in the archive's removals too.

So her own links within the span are still dropped. For 30 days after an upgrade the floor has no gap, since earlier fast links left no record.
