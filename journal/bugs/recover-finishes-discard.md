# A recovery finished an interrupted discard

- **Found by** a model testing restores, which read it in the code.
- **It showed** in a seeded cluster. After a `--discard` whose node died, a plain `tenant recover` reported success and left the tenant empty.
- **Cause:** a stand-in that had its last entry counted as fully replayed, and a discard writes only that entry.
- **Fix:** a finished stand-in without identifiers is made afresh.
- **Test:** `LostPartsTest.aRecoveryDoesNotFinishAnInterruptedDiscard`.
