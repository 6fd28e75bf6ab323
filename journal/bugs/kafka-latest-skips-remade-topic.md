# With `latest` the Kafka source skipped the first records of a topic made anew

- **Found by** a model testing the Kafka source.
- **How it showed.** A running source with `--topic-pattern` and `auto.offset.reset=latest` skipped the first 30 records of 11 of 12 remade topics under the classic protocol, and of 4 under `consumer`. A source that was stopped meanwhile skipped them under both.
- **Cause.** Kafka deletes the group's offsets with the topic, and `Positions` forgot the topic's ID when the partition was revoked. The new topic then passed for one that the group had never read.
- **Fix.** `Positions` keeps the first ID that it saw for each topic. A partition with no offset begins at its start if the ID is another. The same case then skipped nothing in 12 remakes under either protocol.
- **Cost.** One name and ID in memory for each topic that the process has read. If a remade topic's offsets expire, that process reads it from its start again.
- **Still open.** A source that was restarted, or a member that never had the earlier topic, has nothing to compare with, and applies `latest` or `by_duration`. The IDs would have to be stored outside the group's offsets, which was not tried.
- **Test.** `RemadeTopicTest`. Its `alsoByASourceThatNeverSawTheOldOne` is expected to fail.
- **Settled in 0.5.0.** Under those two settings `SeenTopics` keeps each name and ID as a key of a compacted topic. Rejected: the metadata of an offset on the dead-letter topic, which expires, holds 4 KB and is overwritten by other members; and records among the dead letters, which their readers would meet. It costs those users a topic and its rights. Other settings start at the oldest record anyway, and keep the list in memory.
