# A Segment event that was refused for its time can undo an unlink (open)

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It shows** when an event from a clock over a day fast is refused as `future_ts`, the pair is unlinked, and the event comes again with a receipt over 18 hours later. Its time is then believed, and outranks the unlink.
- **Cause:** nothing of a refused event is stored, so the redelivery looks like a new event from a clock that is a little fast.
- **Not fixed:** it needs a stored mark for each refused pair. None was tried.
- **Test:** `SegmentCallsTest.anEventThatWasRefusedForItsTimeDoesNotUndoAnUnlinkWhenItComesADayLater`, expected to fail.
