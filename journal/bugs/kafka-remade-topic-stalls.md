# The Kafka source stopped reading a topic that was made anew after its leader had changed

- **Found by** a model testing the Kafka source.
- **How it showed.** After two broker restarts, topics of a `--topic-pattern` were deleted and made anew while some of their records were in flight. In 21 of 120 remakes the source went on with the other topics, but read nothing of the new one until it was restarted.
- **Cause.** An offset of the old topic was committed to the new one, with its leader epoch. Kafka's consumer notes the epoch of each offset that it commits or reads back, and then ignores the new topic's leader, whose epoch is lower. This is inferred from the consumer's log and from the fix's effect.
- **Fix.** The epoch is committed in the offset's metadata, after the topic's ID, and not in Kafka's own field. `Positions` gives it back to the consumer only if the ID is still the topic's. The same case then stalled in none of 240 remakes, and in 23 of 120 for sources without the fix that ran beside them in the second run.
- **Cost.** Kafka's tools show no leader epoch for the group's offsets, and another program that takes over the group does not check its first position for a lost tail.
- **Checked.** A lost tail still skipped nothing, in two cuts under each protocol.
- **Not tried.** Making a new consumer when a topic is replaced. The source still seeks with an old epoch when it puts back a poll whose topic it cannot describe. No run showed a stall from that.
- **Test.** `RemadeTopicTest.isReadThoughAnOffsetOfALaterLeaderEpochWasInFlight`.
