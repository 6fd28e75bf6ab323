# A friend's email was taken for the sender's, though the batch named the sender's

- **Found by** a model reading the fix for [invitations](invitation-first.md).
- **It showed** when a Segment batch had the sender's address in its own `context`, and an event a friend's in `properties.email`. The friend was linked to the sender's login.
- **Cause:** only the event's own fields were searched for the sender's address.
- **Fix:** another address in the batch's `context` makes `properties.email` `not_read` too. The event still does not inherit the batch's, since a redelivery must name no more than the first delivery did.
- **Test:** `SegmentFormatTest.soItIsIfTheBatchNamesAnother`.
