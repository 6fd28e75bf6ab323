# An ID or an alias followed a type that people share

- **Found by** a model testing the known bugs.
- **It showed** with `household` in `weak_types`. It owned Ann's profile, so her ID led to the next tenant, and it anchored Bob's old ID in her profile.
- **Cause:** owners, anchors, picks, stamps and imports had rankings of their own, and one knew the policy.
- **Fix:** all use `Ranking`. Neither a change of policy nor the finalize writes to a profile. The ID's record is pointed at the present owner just before a cut or a merge.
- **Cost:** one more write of the ID at a cut or merge of a profile without a login that has rival owners. With such a type, profiles that have own types take no quick path.
- **Tests:** `owners.txt`, `aliases.txt`, `RankingTest` and `SeventhEditionUpgradeTest`.
