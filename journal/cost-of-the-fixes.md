# What the fixes of 0.4.0 cost on field traffic

Most of them touch a hot path a little: each request checks its key twice and keeps its connection's order, held pairs have longer records, and tenant IDs take more bytes.

`./idgraph bench --seconds 20` ran on 8 cores of an otherwise idle AMD EPYC machine, at 50,000 events a second, alternately for release 0.3.0 and for commit `ff3f07d8`.

| | Server CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|
| 0.3.0 | 34.8, 30.7, 28.3 | 64, 49, 44 | 8.0, 6.4, 4.9 |
| With the fixes | 26.6, 30.6, 30.1 | 42, 55, 49 | 5.7, 7.5, 7.0 |

Any cost is smaller than the spread between runs. Not timed: the later fixes, large profiles, reads during an election, `import`, the Java client and the Kafka source.
