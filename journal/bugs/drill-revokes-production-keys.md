# A cold restore takes a drill's revocations

- **Found by** a model testing the fixes to recovery.
- **How it showed.** Valid keys got 401.
- **Cause.** The census takes every folder's revocations.
- **Fix.** None has been tried. The test is expected to fail.
- **Test.** `OpenColdRestoreIssuesTest.aKnownDrillRevokesNoKeyOfProduction`.
