# A slow clock prunes a snapshot inside `--keep`

- **Found by** a model testing erasure and expiry.
- **It showed** when the control leader's clock was ten days slow, and the third node was late after a restart. A snapshot that was two minutes old was deleted.
- **Cause:** without agreed clocks the leader went by its own. It took the newest snapshot for one from the future, and dated another ten days back. Once the clocks agreed, that one made all before it expire.
- **Fix:** a snapshot is dated before an earlier one only if the whole cluster's clocks agree on that.
- **Failed attempt:** at first every snapshot but a tenant's first waited for them. A model testing that fix found that snapshots then stopped while the smaller of two zones was dead.
- **Rejected:** taking each snapshot to be no older than those before it. Its predecessor would still go up to a day early.
- **Cost:** such a snapshot waits for the clocks, and is listed as `backup_behind`. A clock that is slow by less than the newest snapshot's age can still cost that much of the window.
- **Test:** `WrongClocksTest.aSlowClockThatNobodyOutvotesCostsNoSnapshot` and `snapshotsGoOnWhileHalfOfTheMembersAreGone`.
