# The Kafka source skipped records after a broker lost a partition's tail

- **Found by** a model testing the Kafka source.
- **How it showed.** A broker lost power, and its unsynced tail, while the source had a poll in hand. Producers then wrote past the source's position. Of 25,000 new records, 6,757 were never saved, with no warning, and the group's offset passed them.
- **Cause.** Kafka checks a position for such a cut only if it has a leader epoch. The source dropped the epoch when it put a poll back, whether for want of the topic's ID or of room, and when it began by time. It also committed an offset without one after a fetch that brought nothing.
- **Fix.** `Positions` keeps the offset and epoch that each partition has reached, and goes back to that pair. An empty fetch keeps the epoch, and a start by time takes its record's. When Kafka reports a cut, the source reads the partition from its oldest record, as before. An offset past the cut may be committed first, but it has the old epoch, so the next owner notices too.
- **Cost.** One more round trip to the broker for each poll that is put back. More cuts are noticed, and each has the whole partition read again, also under `latest`.
- **Still open.** A partition that begins at its end, under `latest` or `by_duration`, has no epoch until its first record is read: the consumer's `endOffsets` gives none. The admin client's `listOffsets` does, and has not been tried. Nor has an offset an epoch if another tool committed it without one.
- **Test.** `CutLogTest`. Its `afterALatestStartAndBeforeAnyRecord` is expected to fail.
