# One bad sector hid a whole audit file

- **Found by** a model testing disks.
- **It showed** when another disk was replaced minutes later. The audit then listed 0 of 30 erasures, and the command exited with 0.
- **Cause:** a file was read in one call, so its node failed every search and repair in silence, and still took new copies into that file.
- **Fix:** files are read by sectors, and a bad one costs only its lines. The node then begins a new file, lists `audit_gap`, and has the others repair, as for a new disk.
- **Tests:** `AuditTest.andABadSectorThatIsFollowedByALostDisk`.
