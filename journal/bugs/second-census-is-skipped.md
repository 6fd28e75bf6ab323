# Three small detours still buried an archive

- **Found by** a model testing the second census.
- **How it showed.** Before `backup set` came a second mark, a wrong URL, or `upgrade finalize`.
- **Cause.** Only the first `backup set` after a restore at level 2 looked, and only at the last verdict.
- **Fix.** A verdict keeps the position that the tenant first went back to. Any later `backup set` of a restored cluster
  looks too, if it names another archive whose last folder of these tenants was never left.
- **That went too far.** Another tester moved such a cluster to a drill's URL, and its tenants were set aside. A later
  `backup set` now looks only if the copies named no archive, and knows a folder by its tenants' lineages, not by keys.
- **Left.** A drill from cold copies has those lineages too.
- **Test.** `LateArchiveTest.neitherASecondMarkNorAWrongUrlHidesTheArchive`.
