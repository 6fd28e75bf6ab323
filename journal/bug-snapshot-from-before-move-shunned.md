# A snapshot from before two nodes were moved is turned away (open)

- **Found by** a model testing restores.
- **It shows** when b and then a are moved to copies of their directories, and b later goes back to its earlier directory. a turns it away as `other_cluster`, so b stays `recovering`. The other two serve, and nothing is lost.
- **Cause:** a copy that first meets a peer on a copy [takes the two for a restored cluster](bug-copy-passes-for-its-source.md), and keeps out the directory that the peer's came from.
- **Open.** No fix has been tried. Letting that directory in would also let a restored cluster mix with its source, which loses data.
- **The way out** is the one that `status` gives: after `mark-restored`, b served again within 4 seconds.
- **Test:** `CopiedClusterTest.aNodeMayGoBackToASnapshotFromBeforeItAndAPeerWereMoved`, which is expected to fail.
