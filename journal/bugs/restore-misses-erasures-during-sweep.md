# A restore misses the erasures that come during its sweep

- **Found by** a model testing restores under load.
- **It showed** in a copy made with `--to` of a tenant with expiry. It served 92 of 100 people whose erasures had been archived before it opened.
- **Cause:** `Replay` read the removals once, and then swept for expiry, which takes long in a large tenant.
- **Fix:** it reads them again after each sweep, until they ask for no further one. Only the moments between that reading and the opening are left.
- **Cost:** one more reading of the removals for a tenant with expiry.
- **Test:** `LaterRemovalsTest.erasuresThatComeDuringTheSweepCount`.
