# A large erasure stalled other tenants

- **Found by** a model testing upgrades. No release has it.
- **It showed** as up to 36 elections, and writes of other tenants that waited 7 seconds, while a kiosk with 125,000 held pairs was erased.
- **Cause:** [an earlier fix](refused-erasure-dropped-held-pairs.md) let a lone erasure make an epoch sixteen times as large, so that it was all or nothing.
- **Fix:** that is undone, since [a begun erasure now ends](election-left-erasure-half-done.md) under any leader.
- **Cost:** until `upgrade finalize`, an election can leave an erasure of over 8,192 held pairs half done, as in 0.5.0.
- **Test:** `CrowdedErasureTest.noEpochTakesSoManyPairsThatItStallsTheShard`.
