# With a small `max.poll.records`, the Kafka source put off its commits

- **Found by** a model testing [the fix for paused fetches](kafka-paused-fetches.md), which caused it. No release had it.
- **How it showed.** With polls of one record, a trickle was saved but not committed, and SIGTERM was not heeded.
- **Cause.** A run of polls went on while each was full by the user's setting, and such a poll always is.
- **Fix.** It goes on only after a poll of 500 records or more, as before.
- **Test.** `FeedTest.pollsThatAreSetSmallDoNotPutOffTheCommit`.

That fix caused [another bug](kafka-small-polls-stall.md).
