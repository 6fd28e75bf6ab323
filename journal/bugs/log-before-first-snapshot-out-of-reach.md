# Positions before a tenant's first snapshot could not be restored

- **Found by** a model testing restores on S3.
- **It showed** for a tenant that was made during an outage of the archive, though its whole log was there.
- **Cause:** a restore started from birth only if there was no snapshot at all.
- **Fix:** it also does when none is early enough.
- **Cost:** a position that is out of reach is refused only after the log has been read.
- **Test:** `ArchiveLimitsTest.theLogBeforeATenantsFirstSnapshotCanBeRestored`.
