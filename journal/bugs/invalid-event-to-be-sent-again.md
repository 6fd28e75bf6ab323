# An invalid event was to be sent again

- **Found by** the promise check, once in many runs: a node that had just restarted answered `retry` for a link without identifiers, in `POST /v1/events`.
- **Cause:** when a tenant's policy cannot be had, its events are read without one, to refuse those that no policy would take. That reading also demanded a confirmed clock, and so gave up for the whole tenant. We found this by reading, and the test then gave the same answer.
- **Fix:** that reading saves nothing, so it needs no clock. While the clock is unconfirmed it only withholds `future_ts`.

**Test:** `StrainedClusterTest.norByAnUnconfirmedClockThoughAnInvalidOneStillIs`.
