# Added nodes gave a full tenant no room

- **Found by** a model testing the control plane.
- **How it showed.** One tenant filled three nodes. A fourth and a fifth stayed empty, and the 429s went on.
- **Cause.** The planner and the tenant's home both wanted room for a new slice on every node of its shard, even those that would lose
  more than they gained.
- **Fix.** Both go by each node's net change. The planner expects a tenant to grow by half when it is spread, so it waits for a fifth
  node where four would only be fuller, and lists `no_room` meanwhile. A first attempt counted the slices already picked twice; the
  test showed that.
- **Cost.** `partitions` waits, as `no_room`, if meeting it would take a node past 70%.
- **Test.** `RoomTest.aTenantThatFillsThreeNodesIsSpreadAsSoonAsThatMakesRoom` and `partitionsWaitForRoom`;
  `MoveConsentTest.aFullTenantMovesBetweenShardsThatShareItsNodes`.
