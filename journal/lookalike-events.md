# Events that look alike

Three faults had one event that can need two results. The fifth edition fixes most of the first and the third.
`LookalikeEventsTest` shows each, and what is left.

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

1. The link at 3 is a new sighting. The pair must stay linked.
2. It came from a fast clock before the unlink. Both were lost, and are resent in their first order, at or after time 3. The pair must be retracted.

The state, the events and their times of receipt are the same, since the first receipt was lost with the link. One rule splits the first, or merges the second.

**Failed attempt.** A model had refuted an earlier argument, in which the fast link had survived. So the home noted each recovery's span of lost times. An unlink dated in
it left a newer link as a plain held pair, for repair to judge, and a block after a newer unblock was `stale`. Another model then showed the second history on real
nodes, with a clock 30 seconds fast: repair undid an acknowledged unlink. It also showed that the newer link lost its own confirmation, and got it back by a redelivery.
A wider margin only asks for a faster clock. A wrong merge is worse than a split, so the attempt was undone. [The recovery page](../docs/recovery.md#7-sending-events-again)
says which events to leave out.

**No fix is possible, even with right clocks.** A third model looked for any field that tells these two apart. Both start with a link at 1 that survives a recovery.

| | Before the loss | After the recovery | The pair must be |
|---|---|---|---|
| Resent | The unlink dated 2 is acknowledged, and lost | A new link at 3, and then the unlink | Linked, as it would be without the loss |
| Delayed | The unlink dated 2 waits in its sender's queue | The same two requests, at the same times | Retracted, since an unlink acts whatever its `ts` |

All that differed was the log's lost tail. The `id`, `ts` and `sent_at` are equal, and so is the span of lost times. Holding the pair splits the first history too.
A `block` and an `unblock` have the same twin. Only the sender knows that it once got an answer, and programs for 0.5.0 have no field in which to say so.
`LookalikeEventsTest.anUnlinkOrBlockThatWaitedInAQueueDuringARecoveryActs` demands the second result for the events of the two tests that are expected to fail.

## A fast clock before an erasure

She was seen at day 20 by a fast clock, and is erased on day 0. That link must change nothing when it comes again, and one of day 1 must count.

For each identifier with a link that is ahead, the home keeps the lowest and the highest such time, until they have passed (`EventTimes`).
Her floor covers all times up to the highest that the tenant has had from a right clock, and that span. It travels with the floor through restores. A list of each time
was rejected, since it would grow with every event of a fast device, in the archive's removals too.

So her own links within the span are still dropped. For 30 days after an upgrade the floor has no gap, since earlier fast links left no record.
