# A rebuild or drain waited though the nodes had room between them

- **Found by** the promise check, which was then given an eighth node.
- **How it showed.** A lost node's shard of 17 MiB was listed as `no_room` for good, beside nodes that each had 14 MiB to spare.
  On paper, 14 nodes that were 55% full could not drain one.
- **Cause.** A node holds about three shards, so one replica is a third of its data, and replicas only moved whole.
- **Fix.** Such a shard gives its tenants and slices to other shards until what is left fits somewhere.
- **The check keeps its eighth node.** With seven, before this fix, two runs of four passed. Its tenants grow with time, and in a
  slow run the six nodes that were left held 62% on average, where the ballast is rightly refused.
- **Test.** `RoomTest.aShardThatFitsNoOtherNodeShedsTenantsUntilItDoes`. `MovesUnderFaultsTest.aNewLeaderWaitsForSizesBeforeItDrainsANode`
  has a drain that must wait, and that ends when a node is added.
