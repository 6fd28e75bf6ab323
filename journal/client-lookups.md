# The Java client: shared lookups, deadlines and one writer

**Problem.** An ad system asks about one visitor at a time, and a request costs a node many times what the lookup in it does.
The client of 0.2.0 also cancelled a late request, which over HTTP/1.1 closes its connection, so a 10 ms timeout opened thousands.
Its `retryFor` was checked only between attempts, and a collector needed a writer and a thread for each tenant.

## Sharing requests

We expected a limit of two requests in flight for each node to batch by itself, as it does for writes. It did nothing: on
loopback an answer comes before a second lookup has queued.

`LookupBenchmark`, 10,000 `at_least` lookups a second over 100 tenants. Three nodes on six cores, the client on four, on one quiet
AMD EPYC machine. Medians of six 4-second runs; CPU is in µs for each lookup.

| Design | Nodes' CPU | Client's CPU | p50, ms | p99, ms |
|---|---|---|---|---|
| A `GET` for each | 84 | 300 | 0.7 | 4 to 26 |
| Two requests in flight | 83 | 296 | 0.8 | 3 to 35 |
| **The same, 1 ms apart while lookups coincide** | 45 | 160 | 1.2 | 2 to 6 |
| That with one request in flight | 41 | 182 | 1.3 | 3 to 7 |
| That with two, and no executor in the JDK's client | 36 | 134 | 1.1 | 2 to 4 |

At 30,000 a second sharing costs the nodes 18 µs against 47, and without it the client falls behind by up to a second.

One request in flight is within the noise of two, and a single slow answer would hold up everything behind it. Dropping the executor
saves the client a sixth, though it ran last, on the warmest nodes. We left it: names would be resolved on the calling thread, which may
be the timer's, and a slow name server would then break every deadline. The JDK's HTTP client is most of the client's cost, and is kept because it is no dependency.

## Late nodes and late tenants

- Lateness belongs to a node's queue, not to a lookup. If each lookup judged for itself, callers with a deadline shorter than the
  hedge would never learn that a node had stopped.
- A second copy goes only to a queue that is not late, so that overload is not doubled.
- A shared request waits for its slowest tenant. So the node is told to give up at the hedge time, and a tenant that it gave up
  on travels apart for a second, with no limit. A fixed 10 ms would hedge every lookup across regions, so it rises with the usual round trip.

With 3,000 lookups a second on three local nodes, one was paused for 5 s and another for 3 s. No lookup failed, and the slowest
took 77 ms. The machine was overloaded, and the run before the pauses had a slowest of 93 ms, so this shows only that nobody waited for the node.

## Deadlines

A caller that stops waiting leaves its request to finish. Eight such requests to one node make further calls to it fail at once,
since otherwise a paused node would still collect a connection for each. Single lookups are bounded by their queues.

## One writer

A tenant is in at most one request at a time, which keeps its order whatever is retried. One request in flight for all would let a
tenant's election hold up the rest, so another may start after 50 ms, or at once if it is full. The first attempt has a `timeout` of a
second, and tenants that must be retried share other requests. These times are reasoned, not tuned. The writer for one tenant is now the same code with one tenant in it.

## The cost of sharing

| Lookups a second | Requests | Nodes' CPU for each, µs | Client's CPU for each, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 10,000 | One each | 84 | 300 | 0.7 | 4 to 26 |
| 10,000 | Shared | 45 | 160 | 1.2 | 2 to 6 |
| 30,000 | One each | 47 | 163 | The client falls behind | |
| 30,000 | Shared | 18 | 80 | 1.4 | 3 to 8 |

These are medians and ranges of six 4-second runs of `at_least` lookups on one AMD EPYC machine. Three nodes had six cores, and the
client's 64 threads had four. To repeat them on a local cluster:

```sh
./idgraph mvn -q -pl client -am test-compile
java -cp 'client/target/test-classes:target/builds/current/lib/*' io.idgraph.client.LookupBenchmark \
  http://127.0.0.1:7400 .idgraph/admin.key 10000 4 $(pgrep -f 'Main node')
```
