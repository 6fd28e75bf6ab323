# Resent appends flooded a slow link

**Found by** a model testing disks, on links of 20 Mbit/s. Requests that needed 2.3 seconds on the wire got 503, and made eight times their size
in traffic.

**Cause.** The leader sent an unanswered append again, whole, every 250 to 500 ms, behind the first copy.

**Fix.** After 256 KiB or more, it sends an empty append that follows the batch instead. Only if that is refused does the batch go again.
That alone still failed one run on real nodes: every 3 seconds the leader again asked one follower to pass entries on, often twice, and then
sent them itself. It now asks once, and not while batches take longer than it would wait.

**Cost.** One more round trip after a large batch is really lost.

**Tests.** `DelayedAppendsTest.aLargeEntryThatIsLongOnItsWayIsNotSentAgain` and the two after it.
