# A Segment event's time changed between deliveries

- **Found by** two models, testing intake and the admitted limits.
- **It showed** as a redelivery that undid an unlink. A clock just over a day fast was refused, and believed seconds later; one 30 days fast was first untimed and then believed (k22-segment-redelivery). An archive was refused in one import and believed in the next (fast-clock-reimport). An unreadable `originalTimestamp` made the vendor's shifted time count (unreadable-original-time).
- **Cause:** each line between doubting and believing a time moved with today's date or with `receivedAt`.
- **Fix:** the future is judged by `receivedAt` where there is one, and an unreadable original leaves the event untimed. Moving the other two lines would only have moved the bug. So a link from a clock over 6 hours fast is saved as `unsure`: it raises a retracted pair's mark without linking it, and a later delivery that is believed is then stale.
- **Cost:** a device over 6 hours fast cannot bring back a retracted pair. One case remained, and has [its own file](refused-event-comes-again.md): an event that was refused as `future_ts`, and whose next delivery comes with a new receipt over 18 hours later. Nothing of a refused event is stored, so that delivery is a first one with a plausible time.
- **Test:** `SegmentCallsTest.noRedeliveryFromAFastClockUndoesAnUnlink`, and three tests of times in `SegmentFormatTest`.
