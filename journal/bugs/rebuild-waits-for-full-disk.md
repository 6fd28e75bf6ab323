# A rebuild onto a full disk was never called off

- **Found by** a model testing the control plane.
- **How it showed.** A dead node's shards stayed at two replicas beside an empty node, and no problem was listed.
- **Cause.** A move was called off only if its target fell silent, and meanwhile it held one of its leader's two turns to send.
- **Fix.** `MoveWatch` times every move. One that is overdue is listed, and then called off if another node has room. Its target is
  passed over for a while. Each failure doubles the time, so a slow copy still ends.
- **Cost.** A copy slower than 4 MiB/s may be begun again.
- **Seen once more,** in 1 run of 21 on a busy machine: two moves were overdue, and not yet called off, after 105 seconds. The others took about 70. The full node had become the
  control leader, and a new one begins every wait afresh, which would explain it. That run was not watched to its end.
- **Shown with a seed** by a model working on load: while the control group changed its leader every 30 seconds, the move was never called off. Each of its replicas now notes when a move was ordered,
  so a new leader only repeats the 20 seconds of turns. See `itIsCalledOffThoughTheControlGroupKeepsChangingItsLeader`.
- **Still open.** A new leader also times a dead node's silence afresh, so the next try waits for a leader that lasts `--rebuild-after` (`andEndsMeanwhile`).
  Taking a silent node for gone because a replica is leaving it was rejected: a rolling restart during balancing would then rebuild whole nodes.
- **Test.** `MovesUnderFaultsTest.aRebuildTurnsToAnotherNodeIfItsCopiesGetNowhere`.
