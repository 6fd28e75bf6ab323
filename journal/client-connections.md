# The Java client's connections

## The problem

Faults that others have reported of their clients were tried on 0.5.1, on real nodes in network namespaces. Five showed.

| Case | 0.5.1 | Now |
|---|---|---|
| One of three nodes behind a TCP balancer falls silent. Lookups have a deadline of 1 s | 935 of 1,718 failed, for 20 to 30 s | 0 of 1,689 |
| A balancer forgets idle connections, and the client runs on Java 17 | The next write failed after its whole minute | Saved at once |
| A name has three nodes' addresses, and the first is stopped | A command failed after 22 s | It answers |
| A name has an underscore, or a final dot | Refused, or failed in TLS | Both work |
| A proxy cuts a long poll after 15 s | `changes-across --follow` ended | It goes on |

The first four have one cause. The JDK's `HttpClient` owns its sockets: it dials a name's first address only, takes names from
`java.net.URI`, and offers no way to drop its pool or to ask for a new connection. So the client took one URL for one node, and
a pooled connection for a live one.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A new `HttpClient` after each failure, with addresses in place of names | Java 17 cannot close the old one. An address in the URL needs a forbidden `Host` header, and a check of the name by hand |
| OkHttp | It tries all addresses and can empty its pool. But it brings Kotlin's library and Okio to every application and to each command's start |
| Apache HttpClient 5 | It has the same control, at the price of a logging facade and a second set of retries and time limits to turn off |
| Netty, which the nodes use | Seven jars and an event loop for a library that has never needed closing |
| HTTP written by hand | Proxies answer in chunks, and in ways that a node never does |
| **Apache HttpCore 5,** on sockets that the client opens | One jar with no dependencies. It only writes and parses messages |

## The rules

- **A failure condemns its generation.** When a connection fails, all idle ones to that URL are closed, and so are those in use once
  they return. After silence, the next is dialled at the name's next address. A 503 does the same, but at most every 5 seconds, since
  it may be one tenant's.
- **A read that names its `timeout` tests its connection.** If a pooled one is silent for a second beyond that, or for three of its
  own last waits, the read is repeated on a new one. Callers see no failure. A new connection gets the full time, so a slow node is asked twice at most.
- **A change is never repeated there.** It follows a `GET /v1/key` of at most a second before, which is such a read. If its
  connection has been idle for 100 ms, it first spends a millisecond to see whether the other end has closed it.
- **Idle connections are closed after 20 to 25 seconds.**
- **The JDK refuses an underscore before it looks at the certificate.** Such a name must be among the certificate's names letter for
  letter, with no wildcard. The chain is checked as ever.
- **A long poll that fails without a node's answer, after more than a second, was perhaps cut.** The time that it waited is
  given back to the call, and polls wait half as long for the next ten minutes. The Python client does the same.

The first idea for the silent node was to give up any late lookup's request. That would close a slow node's connections again and
again, which is how [0.2.0 opened thousands](client-lookups.md).

## What it costs

`LookupBenchmark`, with 10,000 lookups a second from 64 threads. The client and three nodes shared three cores of a busy machine. The
runs took turns.

| | Client's CPU for each, µs | p50, ms | p99, ms |
|---|---|---|---|
| The JDK's client | 206, 205, 196 | 1.3, 1.2, 1.1 | 9, 33, 23 |
| HttpCore | 81, 76, 118 | 0.8, 0.8, 0.9 | 6, 4, 11 |

The JVM's HTTP proxy is now reached by `CONNECT` even for plain HTTP. That was not tried against a proxy.

## Starting a command

One `idgraph resolve`, in seconds of CPU, on a machine with a load of about twice its cores. Each row has the changes above it.

| | Six runs, or else five |
|---|---|
| 0.5.1 | 1.65 to 1.79 |
| HttpCore, and no TLS set up for plain HTTP (in a separate series, where 0.5.1 took 1.80 to 1.99) | 1.37 to 1.52 |
| picocli reads only the command that is run | 0.95 to 1.05 |
| An AOT cache, which `idgraph train` and the release have | 0.61 to 0.69 |

About half of what is left is picocli. Its classes are compiled for Java 5, and the JDK caches none so old. A cache without linked
classes gained nothing more. The cache is recorded without TLS.

## Exports and history

A tenant of a million links and half a million profiles, on the same busy machine, in seconds of the command's CPU.

| | Before | Without taking entries apart | And with the cache |
|---|---|---|---|
| `export` | 2.4 to 2.6 | 1.5, 1.6 | 1.1 |
| `export --format csv` | 5.8 to 7.0 | Not run alone | 3.8 to 4.2 |
| `changes` | 8.4 to 9.3 | 4.4, 4.8 | 4.0 to 4.1 |
| `log` | 7.5, 8.5 | 4.7, 5.0 | Not run |

CSV still binds each profile to a record, which is over half of its samples. The Kafka sink took 29 µs for each change with its map. Kafka's
own producer has 44% of its samples, so it cannot be halved without sending fewer records, and was left.

## Tests

`ConnectionsTest` has a balancer that forgets, and four of its cases fail on the JDK's client. `HostNamesTest` resolves names itself.
