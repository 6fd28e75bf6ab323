# An invitation gave its sender the friend's address

- **Found by** a model testing intake.
- **It showed** when the first event with a user's address also had a friend's in `properties.email`, and that sorted first.
- **Cause:** both were read as the sender's.
- **Fix:** `properties.email` is left out if the event names another valid address as the sender's.
- **Test:** `SegmentFormatTest.anEmailInThePropertiesIsAFriendsIfTheEventNamesTheSenders`.
