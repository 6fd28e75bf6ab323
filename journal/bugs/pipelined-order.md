# A pipelined write was saved before the one ahead of it

- **Found by** three models, that checked records of clients' requests and followed each other's leads.
- **It showed** as a link that undid the unlink sent after it on the same connection: after a short `timeout` (pipelined-order), an outage of one slice (pipelined-order-in-outage), or a cut between the node and the shard (late-mixed-batch).
- **Cause:** the connection went on to its next request once it had answered, although a write that is answered in doubt can still land.
- **Fix:** `WriteOrder` makes a write wait for the connection's earlier one to that tenant. If that ends in doubt, no later one is sent, and the connection closes once the requests that wait are answered. A deadline alone cannot give order, since what was sent may land after it. A write therefore outlives a short `timeout`, and its memory stays counted, so that its fate is usually known and the connection can go on.
- **Cost:** a new connection after each write that ends as `unavailable`, and one map entry for each write.
- **Test:** `WriteOrderTest`.
