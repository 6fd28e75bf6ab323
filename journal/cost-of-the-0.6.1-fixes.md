# What the fixes of 0.6.1 cost

**Question.** Do the fixes since 0.6.0 slow field traffic? These runs show no difference. An event's median cost is 15.1 µs with
them and 14.8 without, and 0.6.0's own runs range from 13.8 to 15.4.

## Method

0.6.0 is `58bec02e`, and the fixes are those up to `d49f8b6e`. Each was built from source and driven by its own `idgraph bench`.
They took turns, 0.6.0 first, on one otherwise idle virtual machine of 32 AMD EPYC cores, on a shared host. The layout is
[the manual's](../docs/performance.md#against-valkey): six nodes of two cores and 8 GiB, six drivers on the other 20 cores,
loopback, and no TLS.

Each run founds a cluster, which begins at its build's newest level: 3 for 0.6.0, and 4 with the fixes. It backfills 400,000
people and offers field traffic at 400,000 events a second, with a random seed of its own. After 60 seconds of warm-up,
20 seconds are timed. The cost is the nodes' user and system time for each saved event.

## Results

| Round | Commit | µs an event | Ack p99, ms | Lookup p99, ms | Failed events and lookups |
|---|---|---|---|---|---|
| 1 | `58bec02e` | 15.4 | 172 | 5.43 | 0 |
| 1 | `d49f8b6e` | 16.2 | 169 | 5.86 | 0 |
| 2 | `58bec02e` | 14.8 | 163 | 5.29 | 0 |
| 2 | `d49f8b6e` | 14.2 | 152 | 5.12 | 0 |
| 3 | `58bec02e` | 13.8 | 154 | 5.07 | 0 |
| 3 | `d49f8b6e` | 15.1 | 397 | 5.64 | 0 |

Every answer was checked, and none was wrong. In every run the drivers kept up, and the cluster saved the offered rate.

- **CPU.** The medians differ by 0.3 µs, or 2%, and 0.6.0's runs by 1.6 µs. A cost of a few percent would not show here.
- **Acknowledgements.** The median p99 is 169 ms against 163, inside 0.6.0's range. One run with the fixes had 397 ms, though
  its p50 was as usual: 123 ms, where the others had 119 to 124. The cause was not looked for.
- **Lookups.** The median p99 is 5.64 ms against 5.29. That is above 0.6.0's slowest run, but the gap of 0.35 ms is no larger
  than the 0.36 ms between 0.6.0's own runs, and the fixes were faster in one round. Three runs do not settle it.

## Not measured

Stamps, backfill and long runs were not timed, nor was any commit after `d49f8b6e`. A window of 20 seconds can miss a
checkpoint, and includes some of the compiler's time.
