# Open faults around held emails and introductions

- **Found by** a model testing [the fixes](held-pair-let-a-stranger-pass.md) on real nodes. None is caused by them, and no fix was tried.
- **A hold from before `upgrade finalize`** sets no flag until its pair is tried again, so a gift can take its place. `OpenSecondContactsTest.anEmailThatWasHeldBeforeTheUpgradeKeepsItsPlace`.
- **Of two emails that other logins had**, whichever is freed first joins her. The next test there.
- **Her own email sets no flag** if it is blocked, or if another login keeps it from her card. `BlockedCustomersTest.noGiftPassesAFirstEmailThatCameWhileItWasBlocked` shows the first.
- **A reverted email** stays her match, so it needs no confirming when her card brings it back. `RevertRetriesTest.aRevertedEmailDoesNotReturnThroughHerCard`.
- **Blocks of both the login and the email** let two browsers link for good between them. `BlockedCustomersTest.blocksOfBothDoNotMakeAnIntroductionFinal`.
- **The reverted email is since fixed.** A revert of a pair that was ever linked makes the login or email beside it distrust its match, if something was held from it. The cost is that her own first email then needs confirming to return. `RevertRetriesTest.aRevertedEmailDoesNotReturnThroughHerCard` and the next two.
- **The first form of that fix overwrote the match,** and a second model found two faults by reading it. It had to spare an introduced match, so an introduced email still returned. And a later unlink of the same revert no longer knew the two as matched, so a wrong pair kept a guest's introduction final: `anIntroductionIsProvisionalAgainThoughAGiftWasHeldAndANewerPairGoesFirst`. A flag of its own mends both, and takes one of the match's 40 bits.
- **Distrust split her from her own email,** as a model found on real nodes: `L C`, a wrong `E C`, then `L E` and a gift. Her direct pair was a weld, and its retry was held for a gift that came after it. Such a weld's `hold` now has the word `first` if no rival is as old, which restores the trust. `anEmailThatAnotherKeyNamedWithHerLoginStaysIfNoneWasHeldBefore` and the next test.

**Settled later.** [The sixth edition](../sixth-edition.md) lets a login that has named an email or phone take no other unconfirmed.
