# Records that Kafka had deleted were passed over in silence

- **Found by** a model testing the Kafka source.
- **How it showed.** A source that was stopped for longer than retention saved 20 of 30 events, and logged nothing.
- **Cause.** The group's offsets had expired with the records, and only an offset out of range was logged.
- **Fix.** A partition without an offset is read from offset 0, so that the same check finds the gap. A new group on an old topic gets the warning too, since nothing tells the two apart.
- **Test.** `KafkaSourceTest.saysWhatRetentionTookFromAGroupWithoutOffsets`.
