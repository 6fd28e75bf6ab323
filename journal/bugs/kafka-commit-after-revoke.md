# The Kafka source committed events that it had never saved

- **Found by** a model testing the Kafka source.
- **How it showed.** With `group.protocol=consumer`, a rolling deployment of sources lost all 100 events of a tenant that was unavailable.
- **Cause.** With nothing waiting, the source committed the consumer's own positions. A revoked partition's records no longer counted as waiting, while the consumer still listed that partition until a later poll.
- **Fix.** `Backlog` keeps the offsets that are safe, and only those are committed. Markers and tombstones take a place in the same line, so offsets still pass them. No cost.
- **Test.** `FeedTest.aRevokedPartitionThatIsStillAssignedIsNotCommitted`.
