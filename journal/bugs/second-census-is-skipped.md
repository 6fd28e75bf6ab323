# Three small detours still buried an archive

- **Found by** a model testing the second census.
- **How it showed.** Before `backup set` came a second mark, a wrong URL, or `upgrade finalize`.
- **Cause.** Only the first `backup set` after a restore at level 2 looked, and only at the last verdict.
- **Fix.** A verdict keeps the position that the tenant first went back to. Any later `backup set` of a restored cluster
  looks too, if it names another archive whose last folder of these tenants was never left.
- **Cost.** Such a cluster's tenants are set aside if it moves to the URL of one of its drills.
- **Test.** `LateArchiveTest.neitherASecondMarkNorAWrongUrlHidesTheArchive`.
