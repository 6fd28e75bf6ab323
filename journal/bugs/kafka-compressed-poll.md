# A backlog of compressed records ran the Kafka source out of heap

- **Found by** a model testing the clients. Release 0.3.0 has it too.
- **How it showed.** With 60,000 events of 13 KB in zstd and a heap of 512 MiB, the source died at every start and saved nothing.
- **Cause.** A poll could give 50,000 records, and Kafka's limits in bytes count compressed ones. All were unpacked before the source's own limit saw one.
- **Fix.** A poll gives 500. The source polls on while polls are full and under 32 MiB wait, and only then awaits results and commits. Each poll is passed on before the next, so a rebalance or an error in between loses none.
- **Cost.** The topics' IDs are asked for once in 500 records. While 32 MiB wait behind a tenant in trouble, the others are also awaited and committed that often.
- **Tests.** `FeedTest.compressedRecordsAreUnpackedAFewAtATime` and the one after it.
