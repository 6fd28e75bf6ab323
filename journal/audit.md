# Checking what the code takes for granted

The code was read against what it relies on, and then every decoder was fed damaged input.

## Against other people's code

| Relied on | How it was checked | Found |
|---|---|---|
| MicroRaft 0.9 | Its handlers, election tasks, `RaftNodeImpl` and `RaftState`, against `replication.raft` | Nothing that affects safety. Its report timer kept each stopped Raft node in memory for three days; a fuzz run showed that, not the reading |
| Netty 4.2.21, HTTP | `HttpServerCodec`'s source | It hangs up on the 129th unanswered request. Our test pipelined 52 |
| Kafka client 4.4.0 | The source of `ConsumerRecords` and of `commitSync` | An interceptor written before Kafka 4 drops `nextOffsets()`, and we then skipped its records. The test for that showed that any consumer interceptor also reached our producer, which would not start |
| File locks | `FileLock`'s documented behaviour, and `/proc/locks` | A second attempt to open a directory in the same process dropped the first one's lock |
| fsync and rename | Every place that creates or renames a file | A new directory's parent was never synced. No test can see this one |
| TLS, the C library calls | Our code, against their documented behaviour | Nothing |

All are fixed. For pipelining, raising Netty's limit was one line, but it would have let each of 10,000 connections hold a
whole read's worth of decoded requests. `InputGate` holds the bytes back instead.

Segment's and RudderStack's Node and Java SDKs were read for paths, credentials, gzip, batch sizes, times and retries.
Nothing disagreed with the intake, and tests now run all four.

The JDK's `GZIPInputStream` takes a later member
with a damaged header for the end of the stream, so gzip is now read with Commons Compress, which refuses it. A test of that in
`import` showed a worse fault: rows were sent before their checksum was reached, so a garbled row could link strangers. A
file is now checked to its end first.

## A bad request from a peer

An empty batch, or one cut short, was committed as it came, and stopped the replicas that applied it. So did a malformed
write set or home. Every case of `MalformedRequestTest` failed before the fix.

| Option | Why or why not |
|---|---|
| A checksum on each request | It would pass every fuzz test and prevent nothing: TLS covers the wire, and a faulty sender checksums its own mistake |
| Catch the error on applying, and carry on | The tenant would be half changed, and the next checkpoint would make that permanent |
| Check before anything changes | Chosen |

Checking a batch takes 62 ns an event (2.3 identifiers, on a busy machine), on the leader only, and only for a batch that
another node parsed. The records inside a write set are not checked: that would mean decoding every profile on every
replica, and a record can be well formed and still wrong. The `package-info.java` of `io.idgraph.cluster` has the boundary.

Entries of the shard and control logs had no version but that of the file they lay in. Since an old entry can be
replicated into a new file, they now have their own.

## Fuzzing

The last run of each, with a heap of 512 MiB:

| Input | Damaged inputs | Found |
|---|---|---|
| JSON, Segment events, times | 1.2 million for each of four tests | Nothing |
| HTTP bodies and parameters, on real nodes | 20,800 | Nothing |
| Files to import | 120,000 | Nothing |
| Event batches, run by the rules if they pass | 24 million | Nothing |
| Calls between nodes, all 22 kinds | 1.3 million, in 600 clusters | A batch's count was believed, so a 17-byte request allocated hundreds of MB. Fixed. Two write sets with wrong content stopped a node, as the boundary allows |
| Answers to a gateway | 600 clusters | The same count, in a page of the log |
| The peer handshake | 120,000 | Nothing |
| Replication's messages, in a live group | 10,400 runs, one message each | A fetched checkpoint frame with bad lengths was stored under a good checksum, and stopped its node when loaded. Fixed |
| Log and checkpoint files | 4,500 restarts | The timer above, when one run of 6,000 restarts filled the heap |
| The directory | 3 million | Nothing |

Replication believes a damaged message that still decodes. In a trial that also damaged entries' content, 199 of 2,416
runs ended with replicas that differed, had stopped or had stalled. Damage to log and checkpoint files is tested only as
a disk would do it, not behind a correct checksum.

## A column that merges strangers

`idgraph import` took `country` for an identifier type and printed a warning. The difficulty is that
`email,country` and `email,crm_id` can hold the same data: two emails with one value is what a CRM ID is for. So the
column's name sets how much evidence is needed, and the data decides. A list of forbidden names was rejected because it
would miss every name not on it, in any language.

The extra reading took about 5 s for a million rows, in one run on a busy machine. A file with only built-in types is read once.

No command that the project starts has a secret among its arguments, and none of the log statements read prints a key.
`--key` remains for scripts that use it, and its help points to `IDGRAPH_KEY`.
