# In one tenant's outage, the Kafka source keeps a well tenant waiting after a rebalance

- **Found by** a model testing the Kafka source.
- **How it showed.** A tenant that was down had a backlog on 40 or 200 partitions, and a second source joined. A well tenant's next record was saved after 7 to 12 seconds, and after 18 at a first start with 200. Before the latest fixes to the source it took 1.5 with 40. Nothing was lost or out of order.
- **Likely cause,** from stack dumps: with polls of 500 records, the consumer hands out the stuck partitions first, and `Feed` waits after each poll. With `max.poll.records=50000` it took 2 to 3 seconds, and 7 at the first start.
- **No fix was tried and there is no test,** since it is a matter of speed.

The source no longer waits after a poll or pauses single partitions: see [leaving records in the topic](../kafka-catch-up.md).
