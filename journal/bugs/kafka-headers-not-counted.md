# The Kafka source did not count headers towards its bound

- **Found by** a model reading the Kafka source.
- **How it showed.** In a unit test, small events with large headers waited for an unavailable tenant far past 128 MiB.
- **Cause.** A waiting record keeps its headers for the dead-letter topic, but only its key and value were counted.
- **Fix.** Headers count, up to 32 MiB a record, so that any record finds room in the end.
- **Test.** `FeedTest.headersCountAsWhatIsHeld`.
