# A mixed lookup with members got 429 on a quiet cluster

- **Found by** `MixedLookupsTest`, which failed once. That run's output was not kept, so this is the likely cause and not a proven one.
- **It showed** as an `overloaded` result for one tenant of `POST /v1/resolve`, when that tenant or the whole node was resting after a long read. The tests share a cluster, so another test's read is enough.
- **Cause:** a read that is put off is asked again, but only if the whole call fails. A mixed lookup turns each tenant's failure into a result first.
- **Fix:** each tenant's read is asked again by itself, for as long as a lookup of one tenant would be.
- **Cost:** such a call can wait 2 seconds for a resting tenant, within its `timeout`.
- **Test:** `MixedLookupsTest.lookupsThatArePutOffAreAskedAgain`.
