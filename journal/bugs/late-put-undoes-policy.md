# An attempt that its client had given up took effect later

- **Found by** a model testing the Java client.
- **It showed** when a paused node woke and read a `PUT` from its socket, after two later ones.
- **Cause:** nothing in a request said when it was sent.
- **Fix:** `GET /v1/key` gives the cluster's time, and calls that change something take it as `sent_at`, from which their 7 s count. A client that gets no answer waits those out. Sending the last position seen would cover only policies, and `accept-loss` has no position.
- **Cost:** one more round trip for each such call. While no majority of clocks agrees there is no `now`, and so no such guard. The first version refused these calls then, which a simulator seed showed.
- **Test:** `OperatorCallsTest.aCallThatWasSentTooLongAgoChangesNothing`.
