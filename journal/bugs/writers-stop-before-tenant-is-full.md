# Writers stop with a quarter of the room free

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the clients.
- **It showed** as a Kafka source that repeated one batch of wide links, although they fitted 100 at a time.
- **Cause,** as read: the clients take "no room for so many pairs" for a full tenant, and shrink batches only for quotas.
- **Proposed:** halve the batch, and match on a code.
- **Test:** `MultiTenantWriterTest.eventsThatFitOnlyFewAtATimeAreSentSo`, which is expected to fail.
