# One person's erasure was refused after `upgrade finalize`

- **Found by** a model testing [an earlier fix](refusal-before-finalize-acted-later.md), which caused it.
- **It showed** as `several_people` for an erasure that was dated before the upgrade, and first came after she had used a new browser.
- **Cause:** any change of a profile since the upgrade counted as a possible split.
- **Failed attempt:** counting only changes since the tenant's first cut without a trace. Anybody's revert or expiry then had the same effect.
- **Fix:** the guess is removed, with its position in the home.
- **Cost:** [the bug that it was for](refusal-before-finalize-acted-later.md) is open again, as in 0.5.0.
- **Test:** `LateEventsAfterErasureTest.anErasureFromBeforeTheUpgradeErasesSomebodyWhoHasANewBrowser` and the next two.
