# A cold restore ignored the archive's later folders

- **Found by** a model testing recovery.
- **How it showed.** After the cold backup the archive got a new folder, by `backup off` and `backup set` or by an
  earlier restore. `tenant recover` succeeded without `--yes`, and 100 of 100 archived links were missing.
- **Cause.** The census and the recovery each chose folders by a rule of its own, and both left out those after the
  backup's.
- **Fix.** `OwnFolders` chooses for both, from the folders that a restore would count. Those of a cluster that was
  restored from the archive count too. Another history than the home's needs `--yes`.
- **Cost.** The census reads the logs of the later folders. A recovery from the archive needs its registers.
- **Test.** `ColdRestoreTest`. `ColdRestoreDamageTest` damages or hides each object in turn.
  `RestoredEraTest.andPastTheLeapsThatTheirSnapshotsShow` had relied on the bug.
