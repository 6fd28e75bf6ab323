# An unfinished restore left its source unmarked

- **Found by** a developer reading the fix for heirs with their own archive.
- **It showed** when the restoring node died after the first tenant had opened. The old archive then gave out keys unasked.
- **Cause:** the mark came after the last tenant, so that a second run would need no consent.
- **Fix:** it comes before the first, and names the heir's own folder. A restore ignores its own cluster's mark.
- **Cost:** a restore that fails while it builds leaves the mark too.
- **Test:** `LeftArchiveTest.anHeirLeavesItBeforeAnyTenantOpensAndMayRunItsRestoreAgain`.
