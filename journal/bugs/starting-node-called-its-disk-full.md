# Every starting node called its disk full

- **Found by** a model reading the logs of a promise check, and one testing upgrades. The fix for failed disks brought it, and no release has it.
- **Cause:** the free space counts as 0 until it is measured, so that nothing is written before. The new problem read the same number.
- **Fix:** the problem needs a measurement. It costs nothing.
- **Test:** `NodeHealthTest.aStartingNodeDoesNotCallItsDiskFull`.
