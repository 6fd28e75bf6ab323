# What each way in costs

## Method

Three nodes of two cores had been warmed with field traffic. Senders on two other cores then sent as fast as they were answered, with nine
repeats in ten, for 7 seconds and then 4 timed ones, with a profiler on one node. Each figure is from one run on a busy virtual machine, without the compilers' CPU.

| Way | Events a second | Nodes, µs an event | Sender, µs |
|---|---|---|---|
| Batches of 500, nine connections and tenants | 493,000 | 4.6 | |
| Segment batches of 100, 18 connections | 264,000 | 8.2 | |
| One event a request, 72 connections | 8,700 | 92 | |
| The Java client's writer, a whole tenant | 328,000 | 3.5 | 1.7 |
| The same, a spread tenant | 222,000 | 6.3 | 1.6 |
| Its writer for many tenants, field traffic | 199,000 | 5.4 | 3.8 |
| Four collectors that wait for each answer, 1,000 events a request | 83,000 | 5.9 | |
| `import` of a million JSON lines, with its start and its compiler | 144,000 | 4.2 | 11 |

- Segment events take 1.9 µs to parse, against 0.5. They are twice as long, and the envelope is scanned first.
- A single event's cost is about half HTTP and its system calls. Most of the rest is syncs and messages, shared by only a dozen events.
- The four collectors each get one answer an epoch. On six nodes epochs are twice as far apart, so expect half that rate.
- `import` has no one hot spot in JSON. In CSV, two fifths of its reading thread parse ISO times. That was left.

After [joining parts](joined-parts.md), one more run with other senders gave these µs an event on the nodes: 4.4 for batches of 500, 9.2 for Segment, 123 for one event a request,
3.5 for the Java client's writer, and 3.3 for `import`.

## The Kafka source was the worst

It took about half of what its own writer does, though on busier cores. We guessed at its steps, each of which waits for all its results before the next is read.
A wall-clock profile gave that only a fifth of its time. Two fifths went into asking a broker for the topic's ID after every poll of 500 records,
which guards against a topic that was made anew.

Polls must stay small, since only their count of records bounds what is unpacked. So full polls are now joined, up to 4 MiB, and confirmed together.

Here a real broker, the source and three nodes shared 16 cores with other work. Each variant ran twice, and was timed over the last three quarters
of a topic with six partitions.

| Events a second | Many tenants | One tenant | The source's µs an event |
|---|---|---|---|
| Before | 99,000 and 89,000 | 144,000 and 185,000 | 10.6 to 11.7 |
| **Joined polls** | 134,000 and 150,000 | 192,000 and 207,000 | 7.1 to 9.4 |
| and waiting only for half of a step | 146,000 and 156,000 | 176,000 and 238,000 | 6.7 to 9.2 |

The last was within the noise, and adds a state to the step. It is in `experiments/kafka-read-ahead`.

## One stream by each way

```sh
./idgraph test -pl testing/system-tests -am -Dtest=WaysInAndOutBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```

The benchmark sends the same events by each way into a one-shard tenant on three local nodes. An event has three
identifiers, and nine in ten repeat a known link. There is one sender with one request in flight, so the times show a
single stream and not the cluster's capacity. Server CPU is summed over the three nodes.

These are medians of three rounds, with everything on 8 cores of a 32-core AMD EPYC virtual machine at a load of about 18.
The first two rows do the same work on the server, so the gap between them shows how rough the figures are. A Segment event
has more bytes than a native one.

| Way in | 1,000 events | 1,000,000 events | Events per server CPU-second |
|---|---|---|---|
| HTTP, JSON Lines, 2,000 a request | 0.01 s | 3.2 s | 249,000 |
| Java client | 0.01 s | 3.5 s | 299,000 |
| HTTP, Segment batch, 2,000 a request | 0.01 s | 4.0 s | 210,000 |
| `import`, CSV | 1.5 s | 5.7 s | 282,000 |
| `import`, JSON Lines | 1.5 s | 5.6 s | 299,000 |
| `kafka` | 2.1 s | 7.0 s | 280,000 |

| Way out | After 1,000 events | After 1,000,000 events | Items per server CPU-second |
|---|---|---|---|
| `export` | 1.4 s | 1.7 s | 227,000 profiles |
| `changes` | 1.5 s | 2.7 s | 233,000 changes |
| `log` | 1.5 s | 4.9 s | 543,000 events |

A command's time includes about 1.4 seconds to start its JVM. No lookups run meanwhile, so these figures are higher than
those in Performance.
