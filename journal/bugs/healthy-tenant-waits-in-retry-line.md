# A tenant that was late once waited behind every unavailable tenant's backlog

- **Found by** a model testing the clients and connectors.
- **How it showed.** A write of a `MultiTenantWriter` took 40 seconds where plain HTTP took 0.4.
- **Cause.** All tenants that were being retried shared one line, in which each full request waited 7 seconds.
- **Fix.** A tenant that was unavailable sends only one event until that is saved, and one that has failed twice moves to another line. Coming back from a failure takes one more round trip.
- **Failed attempt.** Sending one event only from the second failure still left a wait of 22 seconds, while the others' first retries drained.
- **Test.** `MultiTenantWriterTest.anUnavailableTenantSendsOneEventAtATime`.
