# A topic that was made anew lost its first records

- **Found by** a model testing the Kafka source. Another, testing the connectors, showed it with a source that was only paused (`kafka-new-topic-old-position`).
- **How it showed.** A topic was deleted at offset 10 and made again with 25 records. The first 10 were never read.
- **Cause.** A commit that was being repeated landed on the new topic. More generally, nothing told one topic from a later one of its name.
- **Fix.** Each committed offset carries its topic's ID as metadata. `Positions` compares it before a partition is read, and every 5 seconds afterwards, and starts again at 0 if it differs. It costs an admin client and one description of the topics every 5 seconds. A pattern's topics are looked at every 30 seconds, since the stall had hidden that Kafka's default is five minutes. An offset without an ID, as from 0.3.0 or an operator's reset, is believed.
- **Not enough.** Naming only moved offsets cures the case that was found, but not a topic that is replaced between two polls. The first draft also trusted the consumer's position, which may stem from an offset that has since gone with its topic.
- **Test.** Three tests of `FeedTest`, and `KafkaSourceTest.anOffsetOfAnEarlierTopicOfThatNameIsNotBelieved`.
