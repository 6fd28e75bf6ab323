# A tenant that was late once waited behind every unavailable tenant's backlog

- **Found by** a model testing the clients and connectors.
- **How it showed.** A write of a `MultiTenantWriter` took 40 seconds where plain HTTP took 0.4.
- **Cause.** All tenants that were being retried shared one line, in which each full request waited 7 seconds.
- **Fix.** A tenant that has failed twice moves to another line, and sends one event at a time until one is saved.
- **Test.** `MultiTenantWriterTest.aTenantInLastingTroubleSendsOneEventAtATime`.
