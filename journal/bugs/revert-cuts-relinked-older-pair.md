# A revert retracted an older pair that its range had unlinked and linked

- **Found by** a model testing `revert` on real nodes.
- **It showed** as a customer without her own email.
- **Cause:** an unlink's entry did not say whether the pair had been linked, so its next link looked new.
- **Fix:** from the fifth edition it has `linked_until`. The pair stays if the unlink is among the reverted entries. After another key's unlink it goes. After an older entry it goes and is named, since a wrong merge is worse than a split.
- **Cost:** a second read and a few bytes for each pair of an unlink.
- **Test:** `RevertStoriesTest.anOlderPairThatTheRangeUnlinksAndLinksStaysOrIsNamed` and `anotherKeysUnlinkStays`.
