# External IDs that are not read can get a Segment event refused (open)

- **Found by** a model testing [the fix for other fields that are not read](bug-unread-field-fails-batch.md).
- **It shows** as 400 `too_many_identifiers` for a valid event with 17 `context.externalIds` of a collection other than `users`. With 16 it is saved.
- **Cause:** `SubmissionBuilder.isOverfull` counts every value that is left out, and not only the invalid ones.
- **Open:** no fix has been tried. The list of what was left out must stay bounded, so it would have to be cut off instead.
- **Test:** `SegmentCallsTest.externalIdsThatAreNotReadCostNoEvent`, expected to fail.
