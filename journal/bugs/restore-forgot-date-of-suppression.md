# After a restore, an older `unsuppress` lifted a suppression

**Found** by a model testing [an earlier fix](older-unsuppress.md). A restore to before an erasure carried its suppression
over. An older `unsuppress` then applied, and her next link was stored.

**Cause.** The suppression's time was an entry of its own, and restores and recoveries carry only floors.

**Fix.** The time is part of the floor. A tenant that has gone back gets one erasure for the floor, and one with the
suppression's time. A floor without that time is stored as before.

**Cost.** One more log entry for each suppression that is carried over.

**Still open.** A tenant that goes back to before `upgrade finalize` gets its floors under the fourth edition, which must not
store that time. Upgrading it first is untried. `LateEventsAfterErasureTest.soDoesOneThatHasGoneBackToBeforeItsUpgrade`.

**Test.** `LateEventsAfterErasureTest.aTenantThatHasGoneBackGetsTheTimeOfASuppression`.
