# What the fixes of 0.4.0 cost on field traffic

Most of them touch a hot path a little: each request checks its key twice and keeps its connection's order, held pairs have longer records, tenant IDs take more bytes,
entries carry a checksum, and stored files are read again in the background.

`./idgraph bench --seconds 20` ran on 8 cores of an otherwise idle AMD EPYC machine, at 50,000 events a second, alternately for release 0.3.0 and for one commit.

| | Server CPU, µs an event | 0.3.0 beside it | Ack p99, ms, and 0.3.0's | Lookup p99, ms, and 0.3.0's |
|---|---|---|---|---|
| `ff3f07d8` | 26.6, 30.6, 30.1 | 34.8, 30.7, 28.3 | 42, 55, 49; 64, 49, 44 | 5.7, 7.5, 7.0; 8.0, 6.4, 4.9 |
| `1ec4e875` | 32.9, 28.6, 30.3 | 30.8, 25.8, 26.8 | Not kept | Not kept |

At the first commit any cost was smaller than the spread between runs. The second cost 7 to 13% more in each of its three pairs. Which fix that is due to was not looked for.
Not timed: large profiles, reads during an election, `import`, the Java client and the Kafka source.

The fixes from `696416c1` to `1867437f` were timed in the same way, on all 32 cores: 29.3, 31.3 and 29.9 µs, against 30.7, 28.7 and 31.2 before them. That shows no cost.
Those from `ddf3c5c1` to `da6ab7c0`, which put each event's outcome in the log, took 33.5, 36.7 and 29.3 µs, against 32.5, 33.3 and 28.7: 2 to 10% more in each pair.

## The release

Two commits against 0.3.0, in the same way on all 32 cores. Since the second, only the salvage and the Kafka source have changed.

| | Server CPU, µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|
| 0.3.0 | 30.8, 30.7, 31.2 | 54, 92, 49 | 7.5, 6.6, 6.5 |
| `4961b322` | 33.3, 36.7, 33.5 | 57, 74, 92 | 9.2, 10.7, 11.5 |
| 0.3.0 | 30.8, 33.3, 32.6 | 75, 57, 53 | 14.7, 6.7, 5.9 |
| `44e1959f` | 28.8, 38.6, 32.2 | 46, 70, 60 | 7.0, 10.4, 9.0 |

The six pairs go from 6% less CPU to 19% more, and their median is 8% more. The tail of lookups was slower in five, and missed the target of 10 ms in three runs, against one of 0.3.0's.
The driver was over 2 ms late at its p99 in every run, so they count as not having kept up.
