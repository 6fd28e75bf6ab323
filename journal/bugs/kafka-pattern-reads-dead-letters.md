# A topic pattern read other sources' dead letters

- **Found by** a model trying public bug reports.
- **How it showed.** Two sources with `--topic-pattern 'idgraph-.*'` made 1,891 letters of one bad record in 10 s. An erasure that a write key was denied was carried out by a source with an admin key.
- **Cause.** The pattern left out only the source's own dead-letter topic.
- **Fix.** A letter names the topic that it is written to. Under a pattern, `ReadRecords` passes over a letter that is in that topic or a mirror of it, and logs that once. One that somebody has copied elsewhere is read. Letters of 0.5.0 name only their origin, and are read only there.
- **Rejected.** Leaving out topics named `*-refused`. It misses other names, and drops the topic of a tenant that is called so.
- **Cost.** One header for each letter, and a look at each record's headers.
- **Test.** `OthersDeadLettersTest`.
