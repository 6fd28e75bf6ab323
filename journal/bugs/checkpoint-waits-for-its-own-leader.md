# A shard waited for a checkpoint that only its leader could allow

- **Found by** seed 51017732 of `simulate seeds 20000 --from 51000000` at ebb8a2e2. Two shards answered nowhere a minute after healing, and `status` listed neither. Nothing was lost.
- **Cause.** Since [entries need confirmations](position-given-twice.md), a replica applies only up to the *decided* index, which can stay behind the commit index for as long as there is no leader.
  One node had the best log, with a change of members committed at 73 and an unconfirmed entry at 72. The other two needed its checkpoint before they could vote. It served only one from after
  the last *committed* change, which needed the confirmation, so a leader, so those votes.
- **Fix.** It goes by the last *decided* change. The receiver still counts only once it has copied the best log, which has the later change.
- **The kind.** Every other use of the commit index was read.

  | Use | Result |
  |---|---|
  | `StalledTail` left the entries alone while a checkpoint could still advance | The same fault. One unconfirmed entry in a stalled shard kept the node's whole shared log from being deleted: 2.2 MB against a limit of 0.26 MB in the test, growing until the disk is full. Fixed |
  | The log that is kept for a learner | It follows the checkpoint's rule, so it was changed too |
  | Handovers, a follower's lag, moves | They run under a leader, which confirms at once |
  | Raft itself, log copies, leases, damaged entries | They concern the log, so the commit index is right |

- **Why `status` was silent.** A replica reports only stalls whose cause it can name, and each survivor believed that the group would go on. `LeaderlessWatch` now lists any group that has had
  no leader for 10 seconds. A new cause in `Stall` lost: it needs a new level, puts shards that need no operator into `accept-loss`, and cannot speak for a shard whose nodes are all down.
- **Tests.** `UndecidedTailTest` scripts both faults. The deadlock showed on 0.5.1 with each of five seeds. `LeaderlessTest` has the listing.

## The other seed of that campaign

In seed 51010613 a purge did not end. That was the simulator's mistake: it set the clocks of the members only, while three nodes that were leaving still had a say in the time. The clocks stayed three
against three, and the purge rightly waited. It now sets them all, and `PurgingTest` scripts the case.
