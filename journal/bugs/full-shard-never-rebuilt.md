# A shard that its nodes had accepted was too large to rebuild

- **Found by** a model testing the control plane.
- **How it showed.** A shard took 73% of each node. After one died, two empty nodes were said to have no room.
- **Cause.** Nodes accept up to 80%, and the planner gave none more than 70%.
- **Fix.** If nothing else fits, a rebuild or drain may take a node to 80% with a shard that needs a node of its own, or as far as
  every shard concerned has a node that full already. The largest shards are placed first.
- **Test.** `RoomTest.whatANodeHasAcceptedFitsOnItsSuccessor`.
