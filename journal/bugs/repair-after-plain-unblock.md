# After an unblock without a rejoin, repair gave a phone to a stranger

- **Found by** a model testing the rules against 0.3.0, which did not do it.
- **It showed** when Bob's phone, which had a held pair with Ann's tablet, was blocked and unblocked. At the next split of its piece, repair put it in Ann's profile.
- **Cause:** repair leaves what a block cut to the rejoin. So it passed over the phone's pair with Bob's email, and retried the weaker one with the tablet.
- **Fix:** it also leaves alone an end whose cut pair could link again. At first that held only for pairs with a login or an email, and a second model showed the same merge with Bob's device.
- **Cost:** that end's other held pairs wait for a `retry` or a new link.
- **Test:** `RepairAfterUnblockTest.repairGivesAwayNoPhoneThatWasUnblockedWithoutARejoin` and `repairGivesAwayNoPhoneThatOnlyHisDeviceTiedToHim`. The promise check's `repair` verdict failed under this fix, since it demanded the very retries that merge. It now excuses those, and no others.
- **The remainder,** found by a model checking that judge: repair saw only the cut pairs that were in its own step. So it still gave the phone away when Ann's profile split, or when a sweep met the two pairs in different steps. `CutPairs` now looks up the cut pairs at both ends of each retry. That lengthens a step's pause by a few rounds, in tenants that have ever had an `unblock`. Tests: `repairGivesAwayNoUnblockedPhoneWhenTheStrangersProfileSplits` and `norWhenASweepFindsTheTwoPairsInDifferentSteps`.
- **The judge** now also forbids such a retry, by the state at which the search was made. In 30,000 random logs it faulted 4,333 ends under the earlier repair, and nothing under this one. It also showed that of two emails, the order of their hashes decided which was left alone. Now both are.
- **The last part:** an end with over about 450 held pairs keeps no list of them, so repair took it to have no cut pair, whichever end had been blocked. But a cut pair can link only if the block of one of its ends was lifted, and the home lists those. Repair now asks for such an end's pair with each of them. If the end is itself among them, or they are over 256, it leaves the end alone.
  - **Rejected:** leaving every such end alone in a tenant that has had an `unblock`. That ends repair at a kiosk which was only unblocked in advance. A search of the whole pair table would be exact, but the tenant pauses during a step.
  - **Cost:** the held pairs of an end that is left alone wait for a `retry` or a new link, until it has none left. In a tenant from before 0.4.0, an unblock in advance counts as a lifted block.
  - **The judge** now forbids these retries at every end, and excuses a missing one only in those two cases.
  - **Tests:** `norIfItsBlockHeldAThousandPairs` and the three after it.
- **Replaced** in [the fourth edition](../fourth-edition.md#repair): an `unblock` retries its pairs itself, and cut pairs go first.
