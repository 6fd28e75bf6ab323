# A pattern dropped 0.5.0's dead letters in a retry topic

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** The source committed past 20 copied letters, and saved none.
- **Cause.** Those letters do not name their topic, so every topic but their origin counted as it.
- **Fix.** They are passed over only in a topic with a default dead-letter name, or if they were refused as forbidden or as another tenant's.
- **Cost and limits.** The latter are still passed over in a retry topic, or a stronger key would carry them out. Other old letters in a dead-letter topic with a custom name are read, as 0.5.0 reads them.
- **Test.** `OthersDeadLettersTest`, where `aDeniedOldLetterInATopicForRetriesIsRead` is expected to fail.
