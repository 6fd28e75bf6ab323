# `subject` left out retracted pairs

- **Found by** a model testing erasure and deletion.
- **It showed** as `truncated: false` without a retracted pair whose text was in every checkpoint.
- **Cause:** no member lists its retracted pairs, and the search read only links and held pairs.
- **Fix:** from level 2 the gateway walks the pair table, a page for each read, and lists them as `retracted`. Pairs with an erased end are left out, since they are about to lose their text.
- **Rejected:** listing them at each member would change the rules' records, and miss all that exist.
- **Failed attempt:** the first walk did not rest, and answered 429 beside 300,000 retractions.
- **Cost:** each call walks the tenant's held and retracted pairs, within its share of long reads. After two seconds it says `truncated`. On an overloaded machine that time covered 60,000 to 150,000 retractions.
- **Test:** `ErasureCallsTest.aSubjectHasHerRetractedPairsUntilAnEndIsErased`.
