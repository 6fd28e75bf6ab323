# An export broke when one link between nodes was cut

- **Found by** a model testing the core under faults.
- **It showed** while every other call through that node went on.
- **Cause:** pages were pulled by the direct link only.
- **Fix:** they take the same detours as calls to a leader.
- **Test:** `FeedsTest.anExportGoesRoundABrokenLink`.
