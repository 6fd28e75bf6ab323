# A session's versions went back after an export or changes

- **Found by** a model testing the Java client.
- **How it showed.** A profile at version 600 in an export was then resolved at version 598.
- **Cause.** Only lookups and writers told the session of their positions.
- **Fix.** Every answer of a tenant passes one place that does, and so does an export's first line.
- **Test.** `IdgraphClientTest.sessionReadsAreNoOlderThanAnyOtherAnswer`.
