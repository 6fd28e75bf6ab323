# A second kept copy counts as deleted

- **Found by** a model testing the fixes to recovery.
- **How it showed.** A restore refused a live tenant.
- **Cause.** Its lineage follows from its name and seed, as did that of the deleted copy.
- **Fix.** None has been tried. The test is expected to fail.
- **Test.** `OpenColdRestoreIssuesTest.aSecondKeptCopyOutlivesTheDeletionOfTheFirst`.
