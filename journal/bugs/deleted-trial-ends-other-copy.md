# Deleting a trial copy ended another tenant of its name

- **Found by** a model testing the fixes to backups and restores.
- **It showed** after a total loss. The operator restored `shop` as `shop-before` and deleted that trial. The archive's own `shop-before`, an older copy with events of its own, then counted as deleted.
- **Cause:** the fix that lets a deletion reach a sibling's folder compared only the name and the root of the lineage. No release had it.
- **Fix:** `Registers.isOfSibling` also demands that the nearest common forebear had that name.
- **Left:** the erasures of such a trial still count for the other copy.
- **Cost:** none.
- **Test:** `SuccessiveFoldersTest.aDeletedTrialDoesNotEndAnotherCopyOfItsName`.
