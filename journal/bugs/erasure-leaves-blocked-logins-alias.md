# An erasure left a blocked login's alias

- **Found by** a model testing leads from the rules.
- **How it showed.** After a blocked login was erased, its alias still resolved, had no floor, and went to the next login that named it.
- **Cause.** The block had made their link a held pair, and an erasure spares held partners.
- **Fix.** From the seventh edition it also erases an alias that is alone, is not blocked itself, and was linked with a target until a block. A first version also took aliases that had only been named during the block. A model testing that fix showed that it destroyed those of a blocked hub's guests. In a spread tenant the planner also reads such aliases' own held pairs.
- **Cost.** Three more rounds of reads, if an erased person has a held pair with an alias.
- **Tests.** `ErasureTest.aBlockedLoginTakesAlongTheAliasesThatItHad` in `graph`, and the comparisons with the model and with a spread tenant.
