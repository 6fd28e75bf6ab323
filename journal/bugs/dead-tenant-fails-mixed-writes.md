# One tenant's dead shard got mixed requests refused for all tenants

- **Found by** a model testing the fixes to the HTTP layer.
- **It showed** as 429 for 61% of requests with `timeout=250`, each with 1,000 events of a healthy tenant and one of a dead one.
- **Cause:** a request whose write outlived its answer stayed charged whole. So did each later one that waited behind that write, though its time was over.
- **Fix:** at the answer, finished tenants' events are let go and only the rest stays charged. A write that begins to wait ends the waits whose time is over, so a connection keeps at most two parts for a tenant.
- **Cost:** one more future for each tenant of a mixed request.
- **Test:** `WriteOrderTest.aLateWriteKeepsNoMoreOfItsRequestOrOfLaterOnesThanItself`.
