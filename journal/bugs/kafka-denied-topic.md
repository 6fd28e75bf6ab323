# Revoking one topic's ACL ended the Kafka source for all tenants

- **Found by** a model reading the source, and shown with a broker. Nothing was lost.
- **Cause.** Kafka's refusal to read, describe or commit one topic was taken for a failure of the source.
- **Fix.** With `--topic-pattern`, such a topic is paused and left out of commits for 30 seconds at a time. One that may not even be described drops out of the pattern.
- **Left as it was:** the source exits if the topic was given by `--topic`, as it does at the start for one that is missing, or if it has nothing else to read.
- **Test.** `FeedTest.aTopicThatIsDeniedStopsNoOtherAndIsReadOnceItIsAllowedAgain` and the one after it.
