# The block of a very large star takes its nodes past `--memory` (partly open)

- **Found by** the model that [kept such a block from killing them](bug-block-kills-spread-nodes.md), and measured again by a model working on memory limits.
- **It shows** on nodes with `--memory 1g` and a tenant on four shards. Blocking a hub with 240,000 cookies, all of 500 bytes, took the tables from 163 to 513 MiB, and the nodes to 1.9 GiB.
  They stayed at 1.5 GiB. With 16 such hubs that share 60,000 cookies, the tables went from 85 to 770 MiB, and the nodes stayed at 4 GiB. No node died, but neighbours' links then got 429.
- **Cause of the lasting part:** an idle home frees its last write sets once they pass 16 KiB, but that count left out the parts outside the heap. A full tenant has no next epoch, so they stayed for ever.
  And `HeapWatch` did not collect again what had been alive during the block.
- **Fix:** such write sets are freed too, and while the node is over its memory the watch tries again, after 5 seconds and then twice as long each time. With the first of these, the one hub's nodes settled at 980 to 1,140 MiB.
- **Cost:** one more command in the log, and a few more collections on a full node.
- **Test:** `LargeEpochTest.itsWritesAreFreedThoughNoEpochFollows` and `HeapWatchTest.whatDiesLaterIsCollectedThoughTheHeapGrowsNoMore`.
- **Still open:** the peak, and the tables' growth. A block is weighed by its own bytes, but turns each link of its identifiers into a held pair that spells out both ends, and an epoch holds its writes several times over.
  No fix has been tried. Reserving that for every giant would refuse links up to ten times sooner, and refusing the block would leave a full tenant no way to part a hub.
  `MemorySharesTest.aBlockOfALargeStarLeavesRoomForANeighbour` is expected to fail. No test shows the peak.
