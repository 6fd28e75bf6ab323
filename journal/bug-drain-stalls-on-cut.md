# One cut link stopped a decommission, and nothing said why

- **Found by** a model testing the cluster under faults.
- **How it showed.** With a shard's leader cut from a replica that was to stay, the third node was still draining after 100 seconds.
- **Cause.** The leader will not drop a sound voter while it cannot reach another, and the planner saw nothing wrong with any node.
- **Fix.** When a move is overdue the shard's other nodes take turns to lead it, and one of them reaches all. The move is listed as
  `stalled_move` meanwhile, and so is a drain that waits for a node that is down. At first the control group took the same
  turns, but each new control leader began every wait afresh, for ever. So only a node that stays hands that group on. If the
  leaving node leads it and is the one cut off, the drain waits for the link, and is listed.
- **Test.** `MovesUnderFaultsTest.aDrainEndsThoughTheLeaderCannotReachAReplicaThatStays`. What is left is shown by
  `theControlLeadersOwnDrainEndsThoughItCannotReachAMemberThatStays`, which is expected to fail.
