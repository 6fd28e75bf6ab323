# Founders of two releases never start

- **Found by** an existing test, once this release had a second level.
- **It showed** with two founders that run at levels 2 and 3, and one that runs at 1 and 2.
- **Cause:** a peer without a directory counted as being at the first level, at which the newer release cannot run. So the older founder refused the others.
- **Fix:** between two nodes that have no directory yet, the higher of their levels counts.
- **Tried beside it:** raising the level by itself after an upgrade from 0.4.0 or earlier, which has no way back. Two saved directories then failed their test, probably because a tenant logs one upgrade or two, by chance. `upgrade finalize` stays the one way.
- **Cost:** none.
- **Test:** `ClusterLevelTest.aNewClusterBeginsAtTheNewestLevelThatAllFoundersSupport`.
