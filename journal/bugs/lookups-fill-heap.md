# Lookups filled the heap, and stopped every tenant's writes

- **Found by** a model testing spread tenants.
- **It showed** when 30,000 people of 76 identifiers each were looked up once.
- **Cause:** the first read of a profile that is too large to be packed swapped its bytes for an object four times their size, for good and without admission.
- **Fix:** reads, and the repeats of a spread tenant, decode a copy and keep nothing. Giants are too large for that, so they become objects as soon as they are loaded, and are counted so. A write on one shard makes the same swap only while under a quarter of the heap is in use.
- **Cost:** a profile of 65 to 1,024 members that is held as bytes is decoded for each such read or repeat. Those of a tenant on one shard are bytes from a restart until their next write, or for good on a node without heap to spare.
- **Test:** `BoundedCostTest.readsLeaveNothingBehind` and `norDoRepeatsOnceTheHeapHasNoneToSpare`.
