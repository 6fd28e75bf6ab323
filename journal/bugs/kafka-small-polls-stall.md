# With a small `max.poll.records`, a tenant that was down kept the others waiting for minutes

- **Found by** a model testing the Kafka source. It came with [the fix for late commits](kafka-small-polls.md).
- **How it showed.** With polls of 10, and 30,000 small records for a tenant that was down, another tenant's record waited for over 100 seconds. Nothing was lost.
- **Cause.** The source waited 50 ms for the results of each small poll, and the consumer hands out a whole fetch before any other partition's.
- **Fix.** Small polls that are full follow each other for up to 200 ms while their results are out.
- **Cost.** Their commit can come about half a second later. On real nodes the same record still waited for 10 seconds, against 1 with polls of 500.
- **Test.** `FeedTest.norDoTheyEachWaitForATenantThatIsDown` and `aRunOfThemEndsThoughEachIsFull`.

The source no longer waits after a poll or pauses single partitions: see [leaving records in the topic](../kafka-catch-up.md).
