# With `auto.offset.reset=latest` the Kafka source skipped records in silence

- **Found by** a model reading the Kafka source.
- **How it showed.** When Kafka had deleted the next record, the source leapt to the partition's end, past those that were left, and gave no warning.
- **Cause.** The source handled a lost position itself only under `earliest`. Otherwise Kafka's consumer applied the setting.
- **Fix.** The consumer always runs with `none`. The source applies `latest` and `by_duration` itself, and only to partitions for which the group has no offset.
- **Cost.** Somebody who chose `latest` in order to drop a backlog that has outlived its retention now gets the rest of it.
- **Test.** `FeedTest.aSourceThatBeganAtTheLatestGoesOnFromTheOldestThatIsLeft` and `aSourceMayBeginAtRecordsOfSomeAge`.
