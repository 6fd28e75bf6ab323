# After an unblock without a rejoin, repair gave a phone to a stranger

- **Found by** a model testing the rules against 0.3.0, which did not do it.
- **It showed** when Bob's phone, which had a held pair with Ann's tablet, was blocked and unblocked. At the next split of its piece, repair put it in Ann's profile.
- **Cause:** repair leaves what a block cut to the rejoin. So it passed over the phone's pair with Bob's email, and retried the weaker one with the tablet.
- **Fix:** it also leaves alone an end whose cut pair could link again. At first that held only for pairs with a login or an email, and a second model showed the same merge with Bob's device.
- **Cost:** that end's other held pairs wait for a `retry` or a new link.
- **Test:** `RejoinTest.repairGivesAwayNoPhoneThatWasUnblockedWithoutARejoin` and `repairGivesAwayNoPhoneThatOnlyHisDeviceTiedToHim`. The promise check's `repair` verdict failed under this fix, since it demanded the very retries that merge. It now excuses those, and no others.
- **Still open,** found by a model checking that judge: repair sees only the cut pairs of the pieces that were split. When it is Ann's profile that splits, it still retries her tablet with Bob's phone. It should look up the cut pairs at both ends of each candidate, which has not been tried. So the judge excuses more than the product leaves alone, and does not yet forbid such a retry. `repairGivesAwayNoUnblockedPhoneWhenTheStrangersProfileSplits` is expected to fail.
