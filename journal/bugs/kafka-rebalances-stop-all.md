# One unavailable tenant stopped the Kafka source for all

- **Found by** a model testing the Kafka source.
- **How it showed.** After five rebalances, or with 40 partitions of one tenant waiting, no tenant's events were saved.
- **Cause.** Revoked records left the source's count but stayed in the writer, and each partition could add a whole fetch before it paused. The writer's buffer filled, and blocked the thread that polls.
- **Fix.** Revoked records count until they have results. Room is checked for each record, the last half of it is divided among the partitions, and what does not fit is fetched again. While over 64 MiB wait, a healthy partition with a long backlog is therefore read more slowly.
- **Test.** `FeedTest.rebalancesDoNotFillTheWriterWithWhatItHoldsAlready` and `manyPartitionsInTroubleLeaveRoomForTheOthers`.
