# An unavailable tenant failed the client's other tenants

- **Found by** a model testing the Java client, as `slow-tenant-blocks-client` and `healthy-tenant-fails-with-other`.
- **How it showed.** Lookups with a short deadline on one tenant made 90% of another's fail. With `timeout` at a second, a writer for many tenants failed the healthy ones.
- **Cause.** The node was not told how long the client would wait, so it answered too late, even for the tenants that it could serve. Eight unanswered requests then closed that node to every tenant.
- **Fix.** Each attempt tells the node four fifths of its own time. Unanswered requests are counted for each tenant, and an answer that comes late still clears its node.
- **Test.** `RoutingTest.aNodeIsToldToAnswerBeforeItsClientGivesUp` and `requestsThatOneTenantLeftUnansweredDoNotCloseTheNodeToOthers`.
