# A home that moved after a loss leapt hours ahead of the clock

- **Found by** a model reading the fix for fast clocks, and shown on real processes by a model testing the operator's tools.
- **It showed** as a position 59,960 seconds ahead. A later restore gave lower positions, so mirrors got 409 in place of 410, and a stale home outranked the restored one and undid its writes.
- **Cause:** an arriving home takes its new shard's last leap. If its own was as late, that looked like the work of a fast clock, which is passed by up to 18 hours.
- **Fix:** the entry that adopts a home has the leader's time, and a home that has overtaken the owed leap leaps by that. Leaps by the clock, also those of `recover` and of a new tenant, pass one that is under a minute ahead by a second. Skipping the leap would have repeated positions after a fast clock.
- **Cost:** a new kind of shard entry. A clock that was over a minute fast still puts a tenant ahead, as before.
- **Test:** `GrownClusterLossTest.aHomeThatMovesAfterAPowerLossStaysWithTheClock`.
