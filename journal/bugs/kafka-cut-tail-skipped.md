# The Kafka source skipped records after a broker lost a partition's tail

- **Found by** a model testing the Kafka source.
- **How it showed.** A broker lost power, and its unsynced tail, while the source had a poll in hand. Producers then wrote past the source's position. Of 25,000 new records, 6,757 were never saved, with no warning, and the group's offset passed them.
- **Cause.** Kafka checks a position for such a cut only if it has a leader epoch. The source dropped the epoch when it put a poll back, whether for want of the topic's ID or of room, and when it began by time or at the end. It also committed an offset without one after a fetch that brought nothing.
- **Fix.** `Positions` keeps the offset and epoch that each partition has reached, and goes back to that pair. An empty fetch keeps the epoch, a start by time takes its record's, and one at the end asks the admin client for its leader's. When Kafka reports a cut, the source reads the partition from its oldest record, as before. An offset past the cut may be committed first, but it has the old epoch, so the next owner notices too.
- **Cost.** One more round trip to the broker for each poll that is put back. More cuts are noticed, and each has the whole partition read again, also under `latest`.
- **Still open.** An offset that was committed without an epoch, as by a tool that resets a group, has none until the partition's next record is read. Nothing says which log it was of.
- **Test.** `CutLogTest`. Its `afterAnOffsetWithNoEpochAndBeforeAnyRecord` is expected to fail.
- **Settled in 0.5.0.** On assignment such an offset gets the present leader's epoch, and is committed with it. The epoch of the record before it would show the same cuts, but that record may be deleted or compacted away, and reading it needs a second way of fetching. A cut between the tool's commit and the first assignment leaves no trace in Kafka. `KafkaSourceTest` truncates a real broker's log.
- **Why that cannot be fixed.** A tool commits offset 10, the log is cut to 5, and producers fill it to 25. Or the cut and the filling come first, and the tool then commits 10 in order to skip bad records. The source is given the same log, epochs and offset, and Kafka does not say when a commit was made. The first history needs records 5 to 9 read, and the second forbids it. `CutLogTest.afterAToolsOffsetAndBeforeTheFirstAssignment` is expected to fail.
