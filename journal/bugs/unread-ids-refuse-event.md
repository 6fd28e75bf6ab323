# External IDs that are not read got a Segment event refused

- **Found by** a model testing [the fix for other fields that are not read](unread-field-fails-batch.md).
- **How it showed.** 400 `too_many_identifiers` for a valid event with 17 `context.externalIds` of a collection other than `users`. With 16 it was saved.
- **Cause.** `SubmissionBuilder.isOverfull` counted every value that is left out, and not only the invalid ones.
- **Fix.** Values that are not read are counted apart, and only the first 16 are listed. Those past the list still count as the event's emails, or a friend's address there would have left an `identify` confirmed.
- **Cost.** `refusals` and the metric of ignored identifiers show 16 such values an event at most.
- **Test.** `SegmentCallsTest.externalIdsThatAreNotReadCostNoEvent`, `SegmentFormatTest.listsOnlyTheFirstOfManyValuesThatAreNotReadAndKeepsTheEvent` and the test after it.
