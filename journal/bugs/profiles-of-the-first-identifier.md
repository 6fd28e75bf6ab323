# `profiles=true` gave another person's ID

- **Found by** a model that tried 0.5.1 as a new user.
- **It showed** as `link cookie:tab login:bob --profiles` answering with the profile of Amy, who had used that tablet first. The link itself was rightly held. A website would then have shown Bob her offers.
- **Cause:** the answer was for the link's first identifier. That was documented, but only Segment's format happened to put the login first.
- **Fix:** it is for the strongest, by the order that picks a profile's owner, so there is one such order (`Seniors.Role`). The result names it as `profile_of`. If it has no profile, the answer is `null`.
  Falling back on the next identifier would give an erased customer the tablet owner's ID.
- **It needs no level,** since nothing is stored or sent between nodes. During an upgrade, an answer without `profile_of` is from an old node.
- **Tests:** `EnrichmentTest.whoeverSignsInOnASharedBrowserNeverGetsItsOwnersProfile` and `StrongestTest`.

The same trial found that a 404 said "no saved event has created this identifier" of one that had expired. A lookup cannot tell those cases apart without keeping what expiry and erasure are meant to drop,
so the message now names all three.
