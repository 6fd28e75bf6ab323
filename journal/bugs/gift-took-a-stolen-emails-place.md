# A gift's recipient took the place of an email that a wrong link had given away

- **Found by** a model testing `revert` on real nodes. Release 0.5.0 has it too.
- **It showed** as `L2 E1`, `L1 E1`, `L1 E2` and a revert of the first link. She kept the recipient E2.
- **Cause:** her own pair was held for the limit on logins, so E2 passed as her first email.
- **Fix:** a login's email that somebody else had first [keeps its place](held-first-email.md) too. That pair itself needs no confirming when it is retried, [unless another has been held since](held-pair-let-a-stranger-pass.md).
- **Cost:** somebody whose first email was a relative's must confirm her own, or send it on two days.
- **Failed attempt:** the same for phones. Her own was then held after a family's, and a giver took it. So that half is still open.
- **Test:** `RevertRetriesTest.noGiftTakesThePlaceOfAnEmailThatAWrongLinkGaveAway` and the next two.
