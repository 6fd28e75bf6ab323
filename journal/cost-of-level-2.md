# What the fixes since 0.5.0 cost

Both builds took turns on one otherwise idle machine of 32 AMD EPYC cores, with three nodes:

```sh
idgraph bench --rate 100000 --warm-up 30 --seconds 12
```

| Three runs each | 99909a71 (0.5.0) | 729f74fd |
|---|---|---|
| CPU for an event, µs | 22.3, 20.4, 22.1 | 21.6, 17.5, 22.5 |
| p99 to acknowledge, ms | 120, 109, 128 | 118, 106, 132 |
| p99 to look up, ms | 2.0, 1.9, 2.1 | 2.5, 1.8, 1.9 |
| p99.9 to look up, ms | 4.0, 3.9, 4.8 | 24.7, 3.5, 4.0 |
| p99 of a fresh lookup, ms | 2.1, 4.9, 2.9 | 5.9, 6.0, 4.5 |

The runs differ too much to show a cost of a few per cent. Fresh lookups may have become slower.

Overload was not timed, though each write that gets 429 now closes its connection. Nor were erasures, reverts or
restores. Each file in [bugs/](bugs) has its fix's other costs.
