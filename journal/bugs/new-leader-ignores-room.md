# A new control leader took every shard for empty

- **Found by** a model testing the control plane.
- **How it showed.** Decommissioning the control leader of a full cluster took the other nodes to 109% of their limit.
- **Cause.** Repairs ran before any size had been reported, and an unknown size was 0. Nothing called a move off for lack of room.
- **Fix.** Nothing is planned until every node has reported or been missed, and nothing of unknown size is moved. The leader asks for
  the sizes that it lacks. A move that would take its target past the limit is called off. Replicas that have yet to leave a node still
  count there.
- **Cost.** Repairs wait about 2 seconds after an election, if a node is down.
- **Test.** `MovesUnderFaultsTest.aNewLeaderWaitsForSizesBeforeItDrainsANode`, `RoomTest.aMoveThatWouldOverfillItsTargetIsCalledOff`
  and `PlanningEndsTest`.
