# Replacing disks one at a time lost the audit

- **Found by** a model testing the operator's tools.
- **It showed** when each replacement waited only for `up`, as the manual says. All 30 erasures were missing afterwards.
- **Cause:** `up` knew nothing of the audit, whose repair looked every 10 seconds, and saw no loss in the first minute after a start.
- **Fix:** from level 4 a node on an empty disk asks each other node to repair, and is `recovering` until all have. In a search it counts as missing meanwhile.
- **Cost:** such a node is up only after the others have read their files. One that is down, or stays silent for twelve calls, is not waited for.
- **Tests:** `AuditTest.evenIfEachWaitsOnlyUntilTheLastIsUp`.
