# The client, and reading users' files

## One request in flight

Limits make the graph depend on the order of events, and any request may have to be sent again. With two in flight, a
retried batch would land after its successor. So a writer keeps one in flight and lets the next batch grow meanwhile.
A pipelined writer was not built: it would need sequence numbers in the API. One writer carried about 320,000 events a
second on a busy machine.

`import` and the Kafka source both go through that writer, so for the server they are the native API, and their
measured cost stayed within its run-to-run noise.

## The slowest way out

Per item, `changes` was slowest: about 300,000 changes took 6.6 to 10.1 s, though a node answered a page of 10,000 in
under 50 ms. The cost was in the command. Each pair of figures is from alternating runs on a saturated machine.

| Step | Client CPU before | After |
|---|---|---|
| One JSON generator for a page, and fetching the next page while printing | 12.4 to 12.8 s | 8.5 to 9.7 s |
| Also no interning of field names: in `moved` they are identifiers, each seen once | 12.3 to 13.2 s | 6.1 to 6.5 s |

The first step also took `log` of a million events from 8.7 to 10.2 s of CPU down to 6.6 to 7.7 s.

For small input the cost is the JVM's start. Five runs of a three-row import took 11.2 s, 8.6 s with only the first
compiler, and 7.5 s with a class-data archive. One-shot commands now use only the first compiler. The archive was left
out, since it needs a training run against a cluster. A class-loading log suggested that skipping the JVM's trust store
for plain HTTP would save a sixth. It saved about 5%, and was taken out again.

## Refusing rather than guessing

A misread cell is worse here than in most importers, since a value that many rows share merges strangers. That is why
rounded numbers and undecodable bytes refuse a row, formula errors count as empty, and a header such as `First Name` is
not turned into a type. Running 63 machine-made variants of two sample files found one more case: a stray last line
became a login. A line with no delimiter is now refused. An extra column with a valid name cannot be told from a custom
type, so the import names such columns before it starts.
