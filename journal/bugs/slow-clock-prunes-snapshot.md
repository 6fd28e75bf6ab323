# A slow clock prunes a snapshot inside `--keep`

- **Found by** a model testing erasure and expiry.
- **It showed** when the control leader's clock was ten days slow, and the third node was late after a restart. A snapshot that was two minutes old was deleted.
- **Cause:** without agreed clocks the leader went by its own. It took the newest snapshot for one from the future, and dated another ten days back. Once the clocks agreed, that one made all before it expire.
- **Fix:** while clocks disagree, the leader goes by the fastest that it has read, as [for the log](slow-clock-prunes-log.md).
- **Failed attempts:** at first every snapshot but a tenant's first waited for the whole cluster's clocks. A model testing that fix found that snapshots then stopped while the smaller of two zones was dead. Next only those dated before an earlier one waited, and the simulator found tenants that stayed without a backup. The wait is gone.
- **Rejected:** taking each snapshot to be no older than those before it. Its predecessor would still go up to a day early.
- **Cost:** a fast clock in such a dispute causes a needless snapshot, and delays pruning. Slow clocks that hear only each other can still misdate one.
- **Test:** `WrongClocksTest.aSlowClockThatNobodyOutvotesCostsNoSnapshot` and `snapshotsGoOnWhileHalfOfTheMembersAreGone`.
