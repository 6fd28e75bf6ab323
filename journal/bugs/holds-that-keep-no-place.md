# Open faults around held emails and introductions

- **Found by** a model testing [the fixes](held-pair-let-a-stranger-pass.md) on real nodes. None is caused by them, and no fix was tried.
- **A hold from before `upgrade finalize`** sets no flag until its pair is tried again, so a gift can take its place. `OpenSecondContactsTest.anEmailThatWasHeldBeforeTheUpgradeKeepsItsPlace`.
- **Of two emails that other logins had**, whichever is freed first joins her. The next test there.
- **Her own email sets no flag** if it is blocked, or if another login keeps it from her card. `BlockedCustomersTest.noGiftPassesAFirstEmailThatCameWhileItWasBlocked` shows the first.
- **A reverted email** stays her match, so it needs no confirming when her card brings it back. `RevertRetriesTest.aRevertedEmailDoesNotReturnThroughHerCard`.
- **Blocks of both the login and the email** let two browsers link for good between them. `BlockedCustomersTest.blocksOfBothDoNotMakeAnIntroductionFinal`.
- **The reverted email is since fixed.** A revert that cuts a link voids the match of that profile's login or email, if something was held from it. The cost is that her own first email then needs confirming to return. An introduced match stays, since provisional pairs rest on it. That case is reasoned, and has no test.
