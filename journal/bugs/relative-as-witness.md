# An earlier copy made identifiers seem expired

- **Found by** a model testing the fixes to restores.
- **It showed** as a copy with half its identifiers, in a cluster that had restored the same name to an earlier position. No release had this cause.
- **Cause:** that tenant was taken for a witness, and lacked what it had never had.
- **Fix:** only the same lineage is compared. Of a relative, only the policy and horizons count.
- **Cost:** none.
- **Test:** `LaterRemovalsTest.anEarlierCopyOfTheSameNameProvesNoExpiry`.
