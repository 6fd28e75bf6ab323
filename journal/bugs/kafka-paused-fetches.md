# Paused partitions kept their fetches, and an outage ran the Kafka source out of heap

- **Found by** a model testing [the smaller polls](kafka-compressed-poll.md), which caused it. No release had it.
- **How it showed.** With 200 partitions of 3 MB to read and a heap of 512 MiB, the source died 12 to 19 seconds into an outage of its tenant.
- **Cause.** A poll took 500 records of a fetch, and then the partition was paused. Kafka's consumer keeps the rest, with the whole response, and fetches for the others.
- **Fix.** A partition that was in a full poll is not paused for the next. That one uses its fetch up, or drops it if there was no room and the partition was set back. The few with over 16 MiB waiting pause at once. The same case now keeps 180 MB live.
- **Cost.** During an outage the backlog comes nearer to its 128 MiB, and what did not fit is fetched again.
- **Test.** `FeedTest.pausedPartitionsDoNotKeepTheirFetches`: 51 of 60 kept one before.

The source no longer waits after a poll or pauses single partitions: see [leaving records in the topic](../kafka-catch-up.md).
