# One cut link stopped a decommission, and nothing said why

- **Found by** a model testing the cluster under faults.
- **How it showed.** With a shard's leader cut from a replica that was to stay, the third node was still draining after 100 seconds.
- **Cause.** The leader will not drop a sound voter while it cannot reach another, and the planner saw nothing wrong with any node.
- **Fix.** When a move is overdue the shard's other nodes take turns to lead it, and one of them reaches all. The move is listed as
  `stalled_move` meanwhile, and so is a drain that waits for a node that is down. At first the control group took the same
  turns, but each new control leader began every wait afresh, for ever. So a node that stays hands that group only to
  the new node or the leaving one. That left the drain waiting if the leaving node led and was the one cut off. It now hands the group
  to a node that stays after 10 seconds, and waits eight times as long whenever the group has come back, so every wait ends at last.
- **Test.** `MovesUnderFaultsTest.aDrainEndsThoughTheLeaderCannotReachAReplicaThatStays` and
  `theControlLeadersOwnDrainEndsThoughItCannotReachAMemberThatStays`.
