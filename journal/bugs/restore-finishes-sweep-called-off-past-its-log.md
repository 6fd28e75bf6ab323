# A restore finished a sweep that was called off past its log

- **Found by** a model testing the fixes to restores.
- **It showed** as a copy without the 50,000 cookies that its source still served. The sweep had been called off in a later folder. A lone snapshot did the same.
- **Cause:** the removals have only the horizon, and no log led from the restored position to the change of policy.
- **Fix:** the restore asks a later state of the tenant, its `Witness`: the living source, or a stand-in built from the last folder. A horizon counts in full as far as the witness's policy stands by it. Below a withdrawn one, the sweep removes only what the witness lacks.
- **Rejected:** reading later folders' logs, since the time between two folders has none. Recording how far a sweep came does not say whom it took, since profiles move.
- **Left:** at level 1, or if the source is set aside past its archived log, every horizon still counts in full.
- **Cost:** a restore from an earlier folder of a tenant with expiry builds the tenant once more, and after a withdrawal needs room for both at once.
- **Test:** `LaterRemovalsTest.aSweepThatWasCalledOffInALaterFolderIsNotFinished` and `norIsOneThatWasCalledOffSinceALoneSnapshot`.
