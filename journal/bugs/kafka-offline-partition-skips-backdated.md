# A partition that was offline at a first start lost backdated records

- **Found by** a model, as a limit of [its own fix](kafka-first-start-waits-for-offline-partition.md).
- **How it showed.** With `latest`, a record that reached the partition after its return, with a timestamp from before the first start, was passed over in silence.
- **Cause.** The source took timestamps for times of arrival. Producers set them, and Kafka keeps no other.
- **Fix.** If the start by time would pass over any record, the source commits nothing for that partition, exits, and names both choices. `by_duration` is defined by timestamps, and stays as it was.
- **Rejected.** Reading the partition whole saves what the operator chose to skip. Holding only that partition would let retention take its records unnoticed.
- **Cost.** An operator must decide once, also where the old records were only backlog.
- **Test.** `FirstStartTest.withLatestTheOperatorDecidesAboutItsOlderTimestamps`. `anOfflinePartitionBeginsAtTheTimeOfTheFirstStart` demanded the guess under `latest`, and now runs with `by_duration`.
