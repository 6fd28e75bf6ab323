# Events that look alike

Three faults of the rules are open. `LookalikeEventsTest` shows each.

## A link that comes again with a new time

Without an `id`, no fix is possible. These two histories send the same bytes, and need different results:

1. A link at time 1, an unlink at 2, and the first link again, stamped 3. The pair must stay retracted.
2. A link at time 1, an unlink at 2, and a new sighting at 3. The pair must link.

With an `id` a fix is possible, and has not been built. [An exact one needs every link's ID for ever](bugs/restamped-link.md). At 16
bytes for a hash, 1.5 million events a second would add 2 TB of memory a day to each of three replicas, and every Segment
event has an ID. That would end in the refusal of all links.

But it need not be exact. A Bloom filter of IDs, of a fixed size for each pair that has links with IDs, is bounded, and errs
only towards leaving a pair retracted. That is untried.

## An unlink or block that is resent after a loss

The log that is left is a link at time 1 and a link at 3. Then an unlink dated 2 comes.

1. It was first sent between the two, and was lost with the log's end. The pair must stay linked.
2. It is new, and the second link came from a fast clock. The pair must be retracted, since an unlink acts whatever its time.

We first held that the two cannot be told apart. A model testing the rules refuted that: the log has `received_at`, and the
second link was received after time 2 in the first history, and before it in the second. "Spare a pair if a link was received
after the unlink's time" serves both.

The true twin of the first is an unlink whose first delivery is late, or whose clock is slow. The rule could be kept to unlinks
dated within a span that the cluster has lost, and to links received after the recovery. So a fix with a much smaller
ambiguity is possible. It needs a time of receipt for such pairs, and is untried. A block after an unblock is
alike. [The recovery page](../docs/recovery.md#7-sending-events-again) says which events to leave out.

## A fast clock before an erasure

A member keeps only its highest time, here day 20. She is erased on day 0, and a link dated day 10 comes on day 10.

1. Her fast device first sent it before the erasure. It must change nothing.
2. She has returned. It must start a new profile.

We first held that only a record of every unsure link's time could tell the two apart. That was too strong. With the lowest and
the highest unsure time beyond the erasure, any link outside that span could be admitted, and nobody revived. That cures this
story if day 20 was the only such link. Only links within the span need a record of each, such as `IgnoredTimes` already keeps
for clocks that are over 30 days fast. Both are untried, so the floor stays at day 20.
