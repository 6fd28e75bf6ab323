# Two commands said more than they knew

- **Found by** models that ran recovery drills and the old cases.
- **How it showed.** `accept-loss` printed "reopens" while the control group was lost. `tenant recover --yes` said that
  later positions were lost, also when it had only been in doubt.
- **Cause.** The first printed what the shard's heir had begun. The second took a kept copy for a loss.
- **Fix.** Such a shard "waits". A recovery says only that it lacks whatever the old records or lost disks alone had.
- **Cost.** None.
- **Test.** `AcceptLossWaitTest.noShardIsSaidToReopenWhileTheControlGroupIsLost`. The second wording has none.
