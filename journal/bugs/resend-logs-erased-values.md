# A resend logged erased values again

- **Found by** a model testing purges, before 0.6.0.
- **How it showed.** After Ada's purge, her old link was answered `erased`, and her login was in the nodes' files and the archive again.
- **Cause.** Events were logged before they were judged.
- **Fix.** The leader [logs fingerprints in their place](../concealing-before-the-log.md). A first version left the link's ID, which a model testing the fix found with her address in it. That page lists what is still logged as it came.
- **Cost.** A link that is both expired and under a floor is `erased`, and no longer `expired`.
- **Tests.** `PurgedToTest.norDoesOneRedeliveryUndoHerPurge` and `herOwnSteadyRedeliveriesDoNotHoldItBack`. `norDoTheNewVisitsOfSomebodyWhoWasSuppressedEarlier` now resends the erasure to make the position fall, since a link no longer does, and `PurgeTest.soIsAnEventThatIsDeliveredAgain` demands that the link leave no value at all, and then that those of an `unlink` be purged. `aDuplicateLogsNoErasedValue` is expected to fail. The simulator matches a hashed ID with the one that was sent by the tenant's seed.
