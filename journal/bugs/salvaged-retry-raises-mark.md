# A salvage loses a link that is dated before an earlier `retry` (open)

- **Found by** a model testing salvages on real nodes.
- **It shows** when the end of the log has a `retry` of a pair, then its `unlink`, then a new link, and the last two are dated no later than the retry. 305 of 600 such pairs were apart after the salvage. Sending the link again does not help.
- **Cause,** from reading the code: a salvage repeats a retry as a `release`, since the pair may have lost its hold. A release raises the mark to its time, which a retry does not.
- **Failed attempt** (e8499f12). Each pair was released at the mark of its own hold, and one that was linked already was left alone. All 600 pairs then stayed together.
  But a shard that has gone back can have a hold or link whose mark was raised by an entry that has left the log, and the retry's time is the only trace of that. A tester showed that a link which was sent again then undid a retraction, for 14 to 51 of 150 pairs, against none before.
  A split is better than that, so it was undone. Trusting the time of automatic retries alone was not tried, since manual ones showed it too.
- **Test,** expected to fail: `SalvagedRetriesTest.alsoAfterARetryWithALaterTime`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
