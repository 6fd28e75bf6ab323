# A cold restore from before level 3 drops keys with `types`

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the operator's tools.
- **It showed** as 401 for good, with no message.
- **Cause,** as read: the archive's keys are taken back once, before the finalize that would allow them.
- **Proposed:** take them again after the finalize.
- **Test:** `TypedKeysInColdRestoreTest`, which is expected to fail.
