# An election left a large erasure half done

- **Found by** the author of [an earlier fix](refused-erasure-dropped-held-pairs.md).
- **It showed** when a spread tenant's leader died while it detached over 131,072 held pairs for an erasure. A `release` then got the erasure refused, with some of the pairs gone.
- **Cause:** only the leader's memory said that the erasure had begun.
- **Fix:** the leader first logs the erasure as `BEGIN_ERASURE`, which takes no position. Whoever leads a home that has one logs it before any other write. So it also ends though its request has timed out.
- **Cost:** one more entry for such an erasure, from level 2. After an election its sender gets `duplicate`.
- **Not built:** sparing the resent erasure its checks. It would have erased the stranger whom the release had brought.
- **Test:** `CrowdedErasureTest.aLargerOneIsAllOrNothingThoughItsLeaderDies`.
