# The log skipped the part of a lost former home

- **Found by** a model testing restores, which read it in the code.
- **It showed** in a seeded cluster. A home moved twice, and the middle shard went back to before it had the tenant. `log` then passed over that shard's entries with no error.
- **Cause:** an empty page from a former home was taken for the end of its part.
- **Fix:** a former home whose log ends before its part does answers 410, for `log` and `changes`.
- **Test:** `LostPartsTest.theLogOfALostMiddleHomeIsNotSkipped`.
