# The cost of each way in and out

Measured on release 0.2.0, to see whether any way needed work of its own. It has not been repeated since.

```sh
./idgraph test -pl system-tests -am -Dtest=WaysInAndOutBenchmark -Dsurefire.failIfNoSpecifiedTests=false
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
those in [Performance](../docs/performance.md).
