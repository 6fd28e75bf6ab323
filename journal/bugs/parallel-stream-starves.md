# Adding to a writer from a parallel stream hung

- **Found by** a model testing the Java client.
- **How it showed.** `parallelStream().forEach(writer::add)` saved a few dozen events, and timed out on a healthy cluster.
- **Cause.** The JDK delivers the answers of `sendAsync` through the common pool, whose threads were all waiting for room in the writer.
- **Fix.** Requests wait on the client's own threads, one for each in flight. Blocking through `ManagedBlocker` would have cured only our own waits, not a pool that the program keeps busy.
- **Test.** `IdgraphClientTest.answersComeThoughTheCommonPoolIsFullOfCallers`.
