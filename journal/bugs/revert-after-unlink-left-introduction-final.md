# A revert left an introduction final if its pair had been unlinked

- **Found by** a model testing `revert` on real nodes.
- **It showed** as a guest who stayed with a customer after both their browsers had proved shared.
- **Cause:** the revert's unlink restored the introduction only if the wrong pair still stood.
- **Fix:** it does so whenever both ends exist and are each other's match.
- **Cost:** none.
- **Test:** `RevertStoriesTest.soIsOneWhoseWrongPairWasUnlinkedByHand`.
