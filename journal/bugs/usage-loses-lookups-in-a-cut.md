# A network cut loses lookups from `usage`

- **Found by** a model testing keys, quotas and the console.
- **It showed** when a node answered 200 lookups and was then cut off for 12 seconds. `usage` had none of them.
- **Cause:** `LookupCounters` drops a report that has had no answer for 5 seconds.
- **Open.** No fix was built. Resending for longer would count twice, since only one leader remembers a report's ID, and for 10 seconds. An empty report as a probe would narrow the window, but a leader that is cut off also drops the sums that it has proposed. An exact count needs each reporter's sequence number in the home's replicated state, which is a new format.
- **Test:** `QuotaTest.lookupsOutlastANetworkCut`, expected to fail.
