# A census did not miss the newest log objects

- **Found by** a model testing the second census.
- **How it showed.** A tenant went on without an archived event, while `restore` refused the same archive.
- **Cause.** The census did not read the folder's record of its extent.
- **Fix.** It does, and doubts the tenants whose snapshots do not cover the gap.
- **Test.** `ColdRestoreTest.soDoesTheLossOfTheNewest`.
