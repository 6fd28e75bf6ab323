# A network cut loses lookups from `usage`

- **Found by** a model testing keys, quotas and the console.
- **It showed** when a node answered 200 lookups and was then cut off for 12 seconds. `usage` had none of them.
- **Cause:** `LookupCounters` drops a report that has had no answer for 5 seconds.
- **Rejected:** resending for longer would count twice, since only one leader remembers a report's ID, and for 10 seconds. An empty report as a probe would narrow the window, but a leader that is cut off also drops the sums that it has proposed.
- **Fix,** from level 3: a loop numbers each tenant's lookups, and reports the range that it does not know to be counted. The home keeps where each loop's last range ended (`CountedLookups`), in the state that moves with it. The leader answers at once with what that state has, so it holds no call and may lose its sums at any time.
- **Why not one number for each report:** a loop could then have only one under way, and a lookup would wait up to 13 seconds in place of 8.
- **Cost:** 16 bytes at the home for each loop that has served the tenant, and about 18 in the log for each that has in the last 5 seconds. A burst is reported about three times before the answer covers it.
- **What remains:** a node that stops loses what it had not got counted. A report of its former process that arrives after the new one's could count twice, [until reports expired](dead-process-counts-lookups-twice.md).
- **Tests:** `QuotaTest.lookupsOutlastANetworkCut` and `eachLookupCountsOnceThroughFaults`.
