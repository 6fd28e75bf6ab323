# A zone's only node was given every shard (open)

- **Found by** a model testing the control plane.
- **How it showed.** A seventh node in a third zone filled up while the others were a third full, and all tenants got 429.
- **Cause.** Zones came before room when shards were made, parted and balanced.
- **Tried in 0.4.0.** A node over 63% shed a replica even at the cost of a zone, if nothing else would do.
- **Undone in 0.5.0.** [One tenant's flood](../many-tenants.md) then put two replicas of its neighbours' shards in one zone, whose loss would take acknowledged writes with it.
- **Why it stays open.** With a replica in each of three zones, the lone node holds every shard. So either it fills, or some shard breaks the promise that its replicas are in different zones.
  `aFullZoneIsListedAndNeverGivenUp` has the same nodes and tenants as the test below, and demands the opposite. A 429 loses nothing, and `no_room` names the node.
- **Test.** `RoomTest.theOnlyNodeOfAZoneTakesWhatItHasRoomFor` is expected to fail.
