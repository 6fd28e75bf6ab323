# The Kafka source skipped records after two unclean elections

- **Found by** a model testing the connectors with three brokers.
- **It showed** when the leadership went from one broker to another and back, and the first brought back a tail that the second had never had. 60 of 160 records were skipped, and nothing was logged.
- **Cause:** the source left the check to Kafka's consumer, which compares only the offset at which its epoch ends.
- **Fix:** a record with a lower leader epoch than the one before it shows another history, and the partition is read again from its start. A committed epoch can be that of later records or of a tool's reset, so the offset marks whether it is a true floor.
- **Still open:** the returning tail may end exactly at the source's position, or the source may stop while records of two epochs are unfinished. Finding those needs a second read of the record before the position, which compaction may have removed.
- **Tests:** `CutLogTest.afterAFormerLeaderHasBroughtItsLongerTailBack`.
