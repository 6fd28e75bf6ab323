# Losing one node filled the others' heaps

- **Found by** a model following up the leads of other testers.
- **How it showed.** Four nodes held many large profiles. One was decommissioned or killed, the others took its replicas, and every
  tenant got 429, for unlinks too.
- **Cause.** A node limits both its memory and its heap, but reported only the first, and the planner weighed only that. A spread
  tenant's home weighed nothing.
- **Fix.** Shards and tenants report their heap, homes their size, and nodes their own use and heap limit. Every test of room goes by
  the fuller of the two. A replica can be four times its leader's in size, so what a node holds beyond its leaders' figures counts too.
- **Cost.** Such a drain or rebuild waits for a new node, and says so.
- **Test.** `RoomTest.aReplicaWaitsForRoomOnTheHeap`.
