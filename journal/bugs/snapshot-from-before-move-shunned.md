# A snapshot from before two nodes were moved was turned away (partly open)

- **Found by** a model testing restores.
- **It showed** when b and then a were moved to copies of their directories, and b later went back to its earlier directory. a turned it away as `other_cluster`, so b stayed `recovering`. The other two served, and nothing was lost.
- **Cause:** a copy that first meets a peer on a copy [took the two for a restored cluster](copy-passes-for-its-source.md), and kept out the directory that the peer's came from.
- **Fix:** a directory remembers the copies that it has met, and hands that on to its own copy. No backup has met the directories that are restored with it, so a copy that the source knew is treated as the source treated it.
- **Second fix,** for nodes that are copied at the same time. A directory also remembers its peers' original directories. Once half of those have taken its copy in, the copy
  has stayed in its cluster, and keeps out only what its source did. Less than half would let one node of a running source open a restored cluster to all the others.
- **Not a bug:** most nodes that are copied at once are a restore, and letting their source in would lose data.
- **Still open** for nodes that had never been stopped in good order,
  since original directories are saved only then, to spare the loop two syncs for each new peer. `mark-restored` on the snapshot ends it.
- **Cost:** two lists at the end of the `cluster` file. A restored node that is let in by half of its running source [passes for a member](copy-passes-for-its-source.md) with the rest too.
- **Tests:** `CopiedClusterTest.aNodeMayGoBackToASnapshotFromBeforeItAndAPeerWereMoved`. `aRestoredClusterStillKeepsOutItsSourceWhenOneOfItsNodesIsMoved` and the next three show that restores stay apart. `soItMayIfTheyWereMovedAtOnce` shows the second fix, and `evenIfTheyHadOnlyEverBeenKilled` is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Directories no longer remember their sources. Nodes that are moved one at a time keep the ID, so any snapshot is an old disk and catches up. One from before a restore must be emptied.
