# `changes(after, 500 ms)` did not wait

- **Found by** a model testing the Java client.
- **Cause.** The API takes whole seconds, and the client rounded down to none, so a loop of such calls spun.
- **Fix.** Any wait above zero is at least a second.
- **Test.** `IdgraphClientTest.aWaitOfUnderASecondIsStillAWait`.
