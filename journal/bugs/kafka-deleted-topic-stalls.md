# One deleted topic stopped the Kafka source for a minute at a time

- **Found by** a model testing the Kafka source.
- **How it showed.** After an idle topic of a pattern was deleted, no other topic was read for 60 seconds, several times over.
- **Cause.** Each commit named every assigned partition, and Kafka repeats a commit with an unknown topic until its timeout.
- **Fix.** A commit names only offsets that moved, and any call to the brokers gives up after 5 seconds and is tried again after the next poll. Deleting a topic while it is being read can still cost the others 5 seconds a time, until the group notices.
- **Test.** `FeedTest.aDeletedTopicThatWasIdleIsInNoCommit`.
