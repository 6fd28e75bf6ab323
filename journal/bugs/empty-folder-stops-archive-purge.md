# An empty folder stopped the archive's purge

- **Found by** a model testing purges under faults.
- **It showed** after a snapshot had failed in a full directory, or its node was killed. `archive_purged_to` never rose again.
- **Cause:** the upload left an empty folder, which passed for an unfinished snapshot. A folder went only with its last object.
- **Fix:** listing an empty folder removes it. One with a draft stays until the draft is abandoned, since that may have values.
- **Cost:** an upload that has just made its folder can fail, and is tried again.
- **Test:** `ObjectStoresTest.theFolderOfAFailedUploadGoesOnceItHasNoDraft`.
