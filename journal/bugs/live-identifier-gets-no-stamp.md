# A link got no stamp if its profile split just afterwards

- **Found by** 0.6.0's check of the promises. Its judge was then loosened, and the bug listed as known.
- **It showed** as `"profile_id": null` for a link whose browser the same request unlinked, and for up to a third of the links of very busy profiles.
- **Cause:** the lookup came after the split, and could not tell that from a handover.
- **Fix:** from level 4 [the rules give the ID at the link's position](../stamps-from-the-rules.md).
- **Tests:** `StampsTest.whatFollowsInTheSameRequestDoesNotShow` and `StampPropertiesTest`. The judge in `testing/node-tests` now demands the ID and version at the position, and never a later holder's. It takes `null` only for a link
  from before its identifier left somebody, or from before the upgrade, and only while the identifier is with another person.
- **Changed test:** `EnrichmentTest` expected `null` for a link whose erasure follows in the same request. It now expects her ID at first, and `null` for the resend.
