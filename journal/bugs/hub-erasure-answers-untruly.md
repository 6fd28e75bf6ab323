# A hub's erasure got an untrue answer, and stopped its tenant

- **Found by** a model testing limits.
- **How it showed.** In a spread tenant, erasing a kiosk with 1.5 million held pairs got 503, and entered the log 35 seconds later. The tenant took no link meanwhile. If the leader stopped, the erasure was logged twice and answered `duplicate`, or got 429 and was carried out.
- **Cause.** Its held pairs were dropped first, while the request counted as untouched. The next leader finished it as a write of its own, without a receipt.
- **Fix.** From level 4 [the erasure is logged first](../erasing-a-hub.md). At level 3, a write whose erasure has begun is given up as unavailable, so it gets no 429.
- **Cost.** The design page lists them. At level 3 the wait and the second entry remain.
- **Tests.** `CrowdedErasureTest.itIsLoggedFirstAndNoEpochTakesItsHeldPairs`, `ErasureShortcutsTest`, `RemovalEpochTest.tinyWorldsThatErase` and `BegunWriteTest`. The test which demands that the pairs go ahead of the erasure now runs at level 3. `ErasureTest.aHubGoesWithMoreHeldPairsThanAnEpochTakes` now gives the tenant five seconds before it counts the pairs, since dropping them afterwards is the fix. That goes for a whole tenant too, whose writes would otherwise wait, and whose result would differ from a spread one's. The hub itself must still be gone at once.
