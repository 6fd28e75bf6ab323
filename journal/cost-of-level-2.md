# What the fixes since 0.5.0 cost

Both builds took turns on one virtual machine of 32 AMD EPYC cores, with three nodes:

```sh
idgraph bench --rate 100000 --warm-up 30 --seconds 12
```

| Three runs each | 99909a71 (0.5.0) | dafa7925 |
|---|---|---|
| CPU for an event, µs | 32.5, 31.4, 32.9 | 35.8, 35.4, 33.3 |
| Syncs for 1,000 events | 3.7, 3.6, 3.7 | 4.3, 4.6, 4.9 |
| Median time to acknowledge, ms | 95, 87, 94 | 150, 131, 114 |
| p99 to acknowledge, ms | 172, 214, 185 | 348, 309, 422 |
| p99 to look up, ms | 5.9, 3.2, 5.1 | 38.4, 14.0, 11.3 |
| p99 of a fresh lookup, ms | 4.5, 5.0, 6.4 | 24.3, 17.0, 9.2 |
| The whole run with its backfill, s | 124, 82, 91 | 122, 118, 120 |

An event costs about 9% more CPU, and its acknowledgment takes about 40% longer. The second round of syncs is the likely
cause of the latter, but the fixes were not timed apart. The host was busy. The driver fell behind in one run of 0.5.0
and in all three of the fixes, so the tails are partly its own.

Before that second round, at 729f74fd on a quieter host, no cost showed: 21.6, 17.5 and 22.5 µs against 22.3, 20.4 and
22.1.

Overload was not timed, though each write that gets 429 now closes its connection. Nor were erasures, reverts or
restores. Each file in [bugs/](bugs) has its fix's other costs.

## At cb126647

`bench --rate 100000 --warm-up 30 --seconds 12`, alternately, on 32 idle cores.

| | µs of CPU an event | Median acknowledgement, ms | Whole run, s |
|---|---|---|---|
| 99909a71 | 21.2, 20.2, 21.3 | 72, 70, 69 | 77, 66, 68 |
| cb126647 | 26.2, 18.1, 25.0 | 95, 85, 94 | 96, 94, 92 |

Messages and syncs rose by half. Neither that nor the longer runs have been traced to a fix.

## At 6b5c7538

The same method. Only the client's `revert` changed after this commit.

| | µs of CPU an event | Median acknowledgement, ms | p99, ms | Syncs for 1,000 events | Whole run, s |
|---|---|---|---|---|---|
| 99909a71 | 22.1, 20.8, 23.0 | 75, 68, 67 | 149, 108, 119 | 3.5, 3.6, 3.8 | 72, 67, 69 |
| 6b5c7538 | 21.7, 22.7, 24.4 | 88, 90, 94 | 137, 145, 158 | 5.2, 5.2, 5.2 | 92, 92, 94 |

The median CPU cost is 3% higher, which is within the runs' spread. An acknowledgement takes a third longer. Lookups are
unchanged, at a p99 of about 2 ms. The backfill takes as long as before, so the whole run's extra 23 seconds lie
elsewhere, and have not been traced.
