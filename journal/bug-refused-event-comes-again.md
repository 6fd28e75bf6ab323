# A Segment event that was refused for its time can undo an unlink (partly open)

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It shows** when an event from a clock over a day fast is refused as `future_ts`, the pair is unlinked, and the event comes again over 18 hours later. Its time is then believed, and outranks the unlink.
- **Cause:** nothing of a refused event is stored, so the redelivery looks like a new event from a clock that is a little fast.
- **Fix:** `sentAt` now counts on the SDK paths too, the batch's or the event's. A sender that stamps each attempt shows its fast clock again, and its link is `unsure`.
- **Still open** for a delivery whose `sentAt` is the first one's, or absent.
- **Failed attempt:** saving events up to 30 days ahead as `unsure` passed the test. But the pair's mark then lies that far ahead, and a `release` after an unlink was `stale`, with no way round for a month. A clock over 30 days fast kept the bug.
- **Left to try:** the same, with the time of a pair's retraction stored apart from its mark, so that a `release` need outrank only that.
- **Test:** `SegmentCallsTest.aLateRetryWhoseTimeOfSendingShowsAFastClockDoesNotUndoAnUnlink`, and `anEventThatWasRefusedForItsTimeDoesNotUndoAnUnlinkWhenItComesADayLater`, which is expected to fail.
