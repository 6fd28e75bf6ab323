# A pipelined write was saved behind a 503

- **Found by** a model checking records of clients' requests under faults.
- **It showed** during an outage of over 7 seconds, through a node that had not yet served the tenant. A `release` got 503 and the `unlink` behind it 200. Sent again in order, the release applied and the unlink was a `duplicate`.
- **Cause:** [`WriteOrder`](pipelined-order.md) heard only of writes that it had sent. The search for the tenant, the key, the cut-off check, the clocks and the time limit can all fail before that.
- **Fix:** any write that is answered `unavailable` stops the connection's later writes to its tenant, or to all if the path names none. So does a tenant's part of a mixed request that was never sent.
- **Cost:** a new connection after each such answer. One that comes before the body is read closes the connection at once.
- **Test:** the `norWhatIsBehind` tests in `WriteOrderTest`.

## Behind a 429 or a short timeout

- **It showed** as an unlink that was saved although the write before it got 429. Under overload that is likely, since unlinks may always pass.
- **Tried:** ending the connection after every write that gets 429, which is the only complete fix, since a node cannot tell whether its answer has been read. In one run each of the `overload` storm
  over TLS, on four cores of a busy machine, connections rose from 1,100 to 6,100. The neighbours got 45% of their rate in place of 100%, and their p99 went from 2 to 9 seconds, past the 8 that are promised.
  After a short `timeout`, closing would also let a client that does not pipeline overtake its own writes that are still under way.
- **Fix:** a connection remembers that a request has once arrived before the answer to the last. From then on an overloaded write, a tenant's overloaded part of a mixed request, and a part that timed out unsent
  stop the later writes and end the connection. If a connection's first answer is a 429 it is held for 20 ms, so that a client which has reconnected shows itself.
- **Cost:** a client that pipelines needs a new connection after each such answer.
- **Still open:** the first request that a connection pipelines gets past if it crosses that answer on the way, or lies behind a long body that is refused unread. On new connections to an overloaded node, an unlink passed a refused
  release in 0 of 34 tries when both came in one piece (32 of 32 before), and in 15 of 34 when they came apart (35 of 35 before). A test of that is expected to fail.

## Settled in 0.5.0

The complete fix above now applies to every key that can send more than links: its connection counts as pipelining from its first request. So nothing passes a refused unlink, block,
release or `PUT`, and none of those passes a refused write. The overload that made the fix too dear comes from collectors, which hold write keys and keep their connections.

A write key's first pipelined request can still cross a refusal. That swaps two batches of links, of which the first was never acknowledged. Every status is true, and two senders
could have brought the links in that order anyway.

- **Not built:** a sequence header, which protects only clients that send it.
- **Considered:** keeping the connection, and refusing only a later write that has more than links. An ordinary client's unlink would then get 503 under overload, when it is most needed.
- **Changed tests:** `WriteOrderTest` sent everything with the cluster's admin key. Its cases of a connection that is kept now use a write key. The case that was expected to fail passes with admin keys.

## For every key since 0.5.1

The order of two batches of links can decide who is merged, so every write that gets 429 now ends its connection. That has the cost measured above, which was not measured again. The hold of 20 ms is gone.
`WriteOrderTest` has its case with a write key back, and no longer expects such a connection to be kept. After a short `timeout`, a write key still keeps its connection unless it has been seen to pipeline.
