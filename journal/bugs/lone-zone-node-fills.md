# A zone's only node was given every shard

- **Found by** a model testing the control plane.
- **How it showed.** A seventh node in a third zone filled up while the others were a third full, and all tenants got 429.
- **Cause.** Zones came before room when shards were made, parted and balanced.
- **Fix.** A node over 63% sheds a replica even at the cost of a zone, if nothing else will do. Replicas are parted only onto nodes
  that stay under 60%, so the two rules do not undo each other.
- **Cost.** Those shards do not survive the loss of the zone that has two of their replicas. They are listed as `no_room`.
- **Test.** `RoomTest.theOnlyNodeOfAZoneTakesWhatItHasRoomFor`.
