# A pipelined write was saved behind a 503 (partly open)

- **Found by** a model checking records of clients' requests under faults.
- **It showed** during an outage of over 7 seconds, through a node that had not yet served the tenant. A `release` got 503 and the `unlink` behind it 200. Sent again in order, the release applied and the unlink was a `duplicate`.
- **Cause:** [`WriteOrder`](bug-pipelined-order.md) heard only of writes that it had sent. The search for the tenant, the key, the cut-off check, the clocks and the time limit can all fail before that.
- **Fix:** any write that is answered `unavailable` stops the connection's later writes to its tenant, or to all if the path names none. So does a tenant's part of a mixed request that was never sent.
- **Cost:** a new connection after each such answer. One that comes before the body is read closes the connection at once.
- **Still open:** after a `timeout` under 7 seconds, later writes are stopped only if they have begun to arrive. Closing the connection each time would let a client that does not pipeline overtake its own writes that are still under way.
  A 429 still lets later writes pass. Stopping them was not tried: it would close connections under overload, when they cost most.
- **Test:** the `norWhatIsBehind` tests in `WriteOrderTest`. The one about an overloaded write is expected to fail.
