# A full tenant could not unlink once a neighbour had grown

- **Found by** a model testing the limits on requests.
- **It showed** as 429 for good, on nodes with room.
- **Cause:** its reserve was added to a room that neighbours are meant to take below zero.
- **Fix:** the reserve counts from the size at which the tenant was stopped. Giving it the node's whole room was tried first, and let a tenant fill the node with unlinks.
- **Test:** `MemorySurveyTest`.

## Still open: the reserve runs out

- **Found by** a model testing full nodes. After about 95,000 unlinks, a full tenant on 320 MiB refused even one erasure. So it did after 286,500 erasures, which raised its memory from 102 to 118 MiB until a restart.
- **Cause:** every retraction is stored, and all share a fixed reserve. Why erasures free nothing before a restart was not looked into.
- **Not attempted:** a second reserve for erasures would only move the limit, and having none lets a tenant run its neighbours' node out of memory. `status` now lists `memory_full`.
- **Test:** `MemorySharesTest.aTenantThatHasUsedUpItsReserveOnUnlinksCanStillErase` is expected to fail.
