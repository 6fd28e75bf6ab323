# A restore undoes an expiry that ran during an outage of the archive

- **Found by** a model testing [the fix for lost changes of expiry](lost-change-of-expiry.md) on real nodes.
- **It shows** after a sweep to 7 days was called off. With the archive out of reach, 100 days is set, runs and is lifted. The archive returns, and `removals_archived_to` reaches the tenant's position. If that part of the log is then lost, `restore --yes` brings back about 19,000 expired cookies. It did so in two runs of two, and not without the outage.
- **Cause,** by reading: a sweep below an earlier horizon raises none, and a page of removals has only the policy at the time of its writing. So no page has the 100 days.
- **Not attempted:** it was found after the last fixes of the round. The tenant would have to keep each policy until a page has it.
- **Test:** `LaterRemovalsTest.soDoesWhatExpiredWhileTheArchiveWasOutOfReach` is expected to fail: 5,488 of 6,000 cookies come back. The test before it has no outage, and passes.

Settled: in the sixth edition [the removals have each finished sweep](../restored-expiry.md), and the test passes.
