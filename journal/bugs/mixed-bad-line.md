# One tenant's line decided for all of `POST /v1/events`

- **Found by** two models, testing the rules and the guards.
- **It showed** in three ways. A bad escape for a tenant that the node had not served gave 400, after other tenants' events were saved (mixed-bad-line). The line `2026-01-05` got five results, which shifted all later ones (mixed-results-shift). One tenant's excess weight gave 413 to all (mixed-heavy-tenant-fails-all).
- **Cause:** events that waited for their tenant, and those without one, were passed over by a more lenient scan than the one that reads events. A tenant's limit was thrown through the whole parse.
- **Fix:** a waiting event passes the real format's scan before it is copied, the fast pass takes only objects, and each tenant's pile catches its own limit.
- **Cost:** a tenant's first events through a node are normalised twice.
- **Test:** `MixedEventsTest`: `aBadEscapeCostsOnlyItsLine…`, `aLineOfSeveralJsonTokensGetsOneResult` and `aTenantWhoseEventsWeighTooMuchIsRefusedAlone`.
