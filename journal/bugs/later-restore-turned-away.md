# With right clocks, the later of two restores was turned away

- **Found by** a model testing the operator's tools on real nodes. No release had it: it came with [the second fix for slow clocks](slow-clock-restore-undone.md).
- **It showed** when three nodes that were left over from an earlier restore started before the later restore's. One of those exited, with the advice to empty it, and two clusters served. A link was 404 through the leftovers.
- **Cause:** whichever history had a control leader first won, though nothing spoke against the clocks.
- **Fix:** a history that is dated later is kept out only on a sign that its date is wrong: it lies in the future, or ours has been reopened since this node started.
- **Cost:** a restore under slow clocks is undone again if the clocks have passed the abandoned history's date and the restored nodes have restarted. The two cases then look the same, and this one takes a fault more.
- **Tests:** in `LostHistoryTest`, `withRightClocksTheLaterRestoreComesInThoughTheEarlierHasStartedFirst` and `andAfterTheClocksHaveBeenPutRight`. `andAfterARestartOnTopOfThat` is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Each restore has its own ID, so histories are never ranked. `ForkTest.noClockLetsInANodeOfAnAbandonedRestore`.
