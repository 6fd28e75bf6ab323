# With `auto.offset.reset=latest` the Kafka source skipped records in silence

- **Found by** a model reading the Kafka source.
- **How it showed.** When Kafka had deleted the next record, the source leapt to the partition's end, past those that were left, and gave no warning.
- **Cause.** The source handled a lost position itself only under `earliest`. Otherwise Kafka's consumer applied the setting.
- **Fix.** The consumer always runs with `none`. The source applies `latest` and `by_duration` itself, and only to partitions for which the group has no offset.
- **A first version** read from offset 0 despite `latest` on a real broker: the `consumer` protocol reports a missing offset late, after the source has set one. Such a report now moves nothing.
- **Cost.** Somebody who chose `latest` in order to drop a backlog that has outlived its retention now gets the rest of it.
- **Test.** `FeedTest.aSourceThatBeganAtTheLatestGoesOnFromTheOldestThatIsLeft`, `aLateReportOfNoOffsetDoesNotUndoTheStart` and `aSourceMayBeginAtRecordsOfSomeAge`.
