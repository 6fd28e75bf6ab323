# A second kept copy counts as deleted

- **Found by** a model testing the fixes to recovery.
- **How it showed.** A restore refused a live tenant.
- **Cause.** Its lineage follows from its name and seed, as did that of the deleted copy.
- **Fix.** From level 2 its last 24 bits follow the catalog's version, which each restore moves at random.
- **Test.** `LateArchiveTest.aSecondKeptCopyOutlivesTheDeletionOfTheFirst`.
