# A tenant that grew forgot its recent links

- **Found by** a model testing Segment on real nodes.
- **It showed** when 100 events came again with their IDs and new times after an import of 36,000 identifiers. 51 undid their unlinks.
- **Cause:** `RecentLinks` looked for an ID in its present lane and the one before, but the lanes had doubled twice.
- **Fix:** it looks in the lane of every earlier size.
- **Cost:** up to ten lanes in place of two, for a link with an ID that would undo a retraction or confirm a held pair.
- **Test:** `LookalikeEventsTest.norDoesOneThatComesAgainAfterTheTenantHasGrownFourfold`.
