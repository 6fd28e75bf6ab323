# A salvage loses a link that is dated before an earlier `retry` (open)

- **Found by** a model testing salvages on real nodes.
- **It shows** when the end of the log has a `retry` of a pair, then its `unlink`, then a new link, and the last two are dated no later than the retry. 305 of 600 such pairs were apart after the salvage. Sending the link again does not help.
- **Cause,** from reading the code: a salvage repeats a retry as a `release`, since the pair may have lost its hold. A release raises the mark to its time, which a retry does not.
- **No fix was tried,** since it was found too late to test one. The release could take the pair's own mark as its time.
- **Test,** expected to fail: `SalvagedRetriesTest.alsoAfterARetryWithALaterTime`.
