# One person's erasure was refused after `upgrade finalize`

- **Found by** a model testing [an earlier fix](refusal-before-finalize-acted-later.md), which caused it.
- **It showed** as `several_people` for an erasure that was dated before the upgrade, and first came after she had used a new browser.
- **Cause:** any change of a profile since the upgrade counted as a possible split.
- **Fix:** reverts, parts, erasures of single identifiers and expiry split a profile without a trace. The tenant keeps the position of the first since its upgrade, and only changes from then on count.
- **Still open:** from then on such an erasure is refused for a profile that has only grown. Telling them apart needs a new field in each profile. A refusal is the lesser harm, since the other choice can erase the wrong person.
- **Test:** `LateEventsAfterErasureTest.anErasureFromBeforeTheUpgradeErasesSomebodyWhoHasANewBrowser`.
