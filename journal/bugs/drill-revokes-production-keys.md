# A cold restore takes a drill's revocations

- **Found by** a model testing the fixes to recovery.
- **How it showed.** Valid keys got 401.
- **Cause.** The census takes every folder's revocations.
- **Fix.** It takes those that a restore takes. Nor does a drill's folder vouch that none is missing.
- **Test.** `LateArchiveTest.aKnownDrillRevokesNoKeyOfProduction`.
