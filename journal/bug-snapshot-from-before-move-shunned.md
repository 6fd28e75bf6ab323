# A snapshot from before two nodes were moved was turned away (partly open)

- **Found by** a model testing restores.
- **It showed** when b and then a were moved to copies of their directories, and b later went back to its earlier directory. a turned it away as `other_cluster`, so b stayed `recovering`. The other two served, and nothing was lost.
- **Cause:** a copy that first meets a peer on a copy [took the two for a restored cluster](bug-copy-passes-for-its-source.md), and kept out the directory that the peer's came from.
- **Fix:** a directory remembers the copies that it has met, and hands that on to its own copy. No backup has met the directories that are restored with it, so a copy that the source knew is treated as the source treated it.
- **Still open** for two nodes that are copied at the same time. They cannot be told from a restore, and letting their source in would let a restored cluster mix with it, which loses data. `mark-restored` on the snapshot ends it.
- **Cost:** a list at the end of the `cluster` file, which is saved when a peer is first met on a copy.
- **Tests:** `CopiedClusterTest.aNodeMayGoBackToASnapshotFromBeforeItAndAPeerWereMoved`. `aRestoredClusterStillKeepsOutItsSourceWhenOneOfItsNodesIsMoved` and the next show that restores stay apart. `soItMayIfTheyWereMovedAtOnce` is expected to fail.
