# An audit entry's outcome was awaited for only half a second

- **Found by** a model testing disks.
- **It showed** with syncs of 700 ms and a power loss. Five of six acknowledged erasures had the status `unknown`.
- **Cause:** the wait was always what fits behind a call that has used all its time.
- **Fix:** it is the promised second while the call has time left.
- **Tests:** `AuditCallsTest.anAnswerWaitsASecondForItsOutcomeToBeSynced`.
