# A small lookup quota delayed other tenants in the Java client

- **Found by** a model testing clients, as a lead.
- **It showed** at 5,000 lookups a second against a quota of 10: 33 of another tenant's 300 lookups missed a deadline of a second.
- **Cause:** the fix for [joined lookups](joined-lookups-exceed-quota.md) ended a shared request after ten such lookups, so everybody queued behind them.
- **Fix:** they go again in their tenant's own lane, and only its requests are kept small. The finder's script then missed none. Python does not join lookups.
- **Test:** `UnhelpfulAnswersTest.theyHoldUpNoOtherTenantsLookups`.
