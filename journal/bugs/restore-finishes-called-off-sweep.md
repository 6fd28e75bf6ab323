# A restore drops identifiers that never expired

- **Found by** a model testing restores under load.
- **It showed** when an expiry of 3 days was set by mistake, and corrected to 300 during its sweep. The tenant kept 48,976 cookies, and a copy at the same position had none.
- **Cause:** a change of policy ends a sweep and leaves its horizon. A restore swept to every horizon among the removals, as if each sweep had been finished.
- **Fix:** `LaterExpiry` reads the log to its end. A horizon counts only as far as the last policy there stands by it. For a withdrawn one, the restore applies the log's own `expire` entries. A horizon that the log does not reach is of a later policy, and still counts in full.
- **Rejected:** finishing a called-off sweep in the source, which would take the operator's remedy away. Storing which sweeps ended needs a new entry, and would not mend existing archives.
- **Left:** a lone snapshot has no log, so a restore from it still sweeps to the live tenant's horizon. And an `expire` entry spares an identifier in the copy if it has a held pair there that it had lost by then.
- **Cost:** a restore with `--to` reads the log past that position once more, or twice after a withdrawal.
- **Test:** `LaterRemovalsTest.aSweepThatWasCalledOffIsNotFinished`, with `whatExpiredBeforeThePolicyEndedStaysAway` for the other side.
