# A slow clock prunes a snapshot inside `--keep`

- **Found by** a model testing erasure and expiry.
- **It showed** when the control leader's clock was ten days slow, and the third node was late after a restart. A snapshot that was two minutes old was deleted.
- **Cause:** without agreed clocks the leader went by its own. It took the newest snapshot for one from the future, and dated another ten days back. Once the clocks agreed, that one made all before it expire.
- **Fix:** only a tenant's first snapshot is taken before the whole cluster's clocks agree on its date.
- **Rejected:** taking each snapshot to be no older than those before it. Its predecessor would still go up to a day early.
- **Cost:** a snapshot that is needed after a gap waits for the clocks, and is listed as `backup_behind`.
- **Test:** `WrongClocksTest.aSlowClockThatNobodyOutvotesCostsNoSnapshot`.
