# A `PUT` that got 503 undid a later one

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** as limits of 222 and then 111 in the log. Also `k46-new-key-answered-late`: a call on keys took 8.4 s.
- **Cause:** the HTTP layer counted 7 s from arrival, and the gateway or the administration its own time from each step.
- **Fix:** one `TimeLimit` for each request. Calls to a leader are not sent after it, and writes share a message only if their limits are alike.
- **Cost:** writes with very different `timeout`s are not joined.
- **Test:** `TimeLimitTest.aPutWhoseTimeIsOverDoesNotUndoALaterOne`, `aWriteEndsByItsOwnLimitAndNotByThatOfAnotherInItsBeat`.
