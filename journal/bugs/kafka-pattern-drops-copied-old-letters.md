# A pattern dropped 0.5.0's dead letters in a retry topic

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** The source committed past 20 copied letters, and saved none.
- **Cause.** Those letters do not name their topic, so every topic but their origin counted as it.
- **Fix.** They are passed over only in a topic with a default dead-letter name, or if they were refused as forbidden or as another tenant's.
- **Second fix.** The latter were still lost in a retry topic, which cannot be told from a dead-letter topic with a custom name. Reading them would let a stronger key carry them out. So the source now writes them to its own dead-letter topic, before it commits. The new letter names its topic, so it goes no further until somebody copies it back.
- **Cost.** A pattern that matches such a dead-letter topic copies its denied letters once. Its other old letters are tried once more, as 0.5.0 tries them, which is only a redelivery.
- **Test.** `OthersDeadLettersTest`.
