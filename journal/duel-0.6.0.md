# 0.6.0 against 0.5.1 and Valkey

**Question.** Does 0.6.0 meet issue 65's targets for cost? At `9674843e` it narrowly meets the one for the default settings, and misses the two for pipelined lookups.

- With the default settings it costs 14.5 µs an event, 0.5.1 costs 17.6, and Valkey 23.8. It was cheaper than 0.5.1 in each round, by 3%, 12% and 23%. The ranges overlap: 14.0 to 17.1, and 16.5 to 18.1.
- With pipelined lookups it costs 12.8 µs, and with whole tenants as well 10.6.
- All nine runs kept the waits, and no answer was wrong. Lookups still wait longer than in 0.5.1: a median of 2.3 ms against 1.0, and a p99 of 5.4 against 3.8.

## Method

0.5.1 is `d057aa4d`. 0.6.0 was measured twice: at `58fbd5f9`, and later at `9674843e`, which is still before the release's last fixes. Each was built from source, without the AOT cache, and driven by its own `bench`.
Each measurement had a fresh machine, a virtual AMD EPYC of 32 cores that ran nothing else, on a shared host. The layout is [the manual's](../docs/performance.md#against-valkey):
six nodes of two cores and 8 GiB, six drivers on the other 20 cores, loopback, and no TLS. Valkey was 9.1.0, on the same cores.

Each run starts a fresh cluster, backfills 400,000 people, and offers 400,000 events a second. idgraph warms up for 60 seconds and Valkey for 3, and then 20 seconds are timed.
A window that short can miss a checkpoint, and includes some of the compiler's time. The cost is the servers' user and system time for each saved event.
`bench` checked idgraph's answers, and found none wrong. Valkey's were not checked.

The systems took turns in three rounds, with seeds 1, 2 and 3. *Whole* is `--spread 0`, and *pipelined* is `--pipeline`.
*Withheld* is the steal time of all 32 cores during the whole run, set-up included, which took 79 to 184 seconds. *Late* is the p99 of how late idgraph's drivers sent their lookups.

## The later measurement, at `9674843e`

| Round | System and traffic | µs an event | Saved a second | Ack p50 and p99, ms | Lookup p50 and p99, ms | Late, ms | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| 1 | Valkey | 24.3 | 399,999 | –, 159 | –, 19.4 | – | 1 |
| 1 | 0.5.1, default | 17.6 | 400,083 | 139, 203 | 1.0, 3.8 | 0.9 | 3 |
| 1 | 0.6.0, whole, pipelined | 10.6 | 400,917 | 95, 157 | 1.9, 4.6 | 0.4 | 0 |
| 1 | 0.6.0, pipelined | 12.8 | 399,333 | 118, 157 | 1.9, 4.3 | 0.3 | 1 |
| 1 | 0.6.0, default | **17.1** | 400,917 | 130, 189 | 2.5, 6.1 | 1.0 | 1 |
| 2 | Valkey | 23.8 | 399,999 | –, 175 | –, 13.0 | – | 2 |
| 2 | 0.5.1, default | 16.5 | 399,333 | 135, 186 | 1.0, 3.5 | 0.9 | 1 |
| 2 | 0.6.0, whole, pipelined | 10.3 | 399,500 | 94, 147 | 1.9, 4.4 | 0.3 | 0 |
| 2 | 0.6.0, pipelined | 13.2 | 399,333 | 117, 154 | 1.9, 4.5 | 0.4 | 1 |
| 2 | 0.6.0, default | 14.5 | 399,417 | 121, 156 | 2.3, 5.4 | 0.9 | 0 |
| 3 | Valkey | 22.3 | 399,999 | –, 83 | –, 10.7 | – | 1 |
| 3 | 0.5.1, default | 18.1 | 400,000 | 142, **819** | 1.0, 5.0 | 0.9 | 1 |
| 3 | 0.6.0, whole, pipelined | 10.8 | 399,333 | 97, 154 | 1.9, 4.6 | 0.5 | 1 |
| 3 | 0.6.0, pipelined | 12.7 | 401,250 | 118, 149 | 1.9, 4.3 | 0.3 | 1 |
| 3 | 0.6.0, default | 14.0 | 400,917 | 120, 156 | 2.2, 5.1 | 0.8 | 0 |
| Once | 0.6.0, whole, pipelined, 800,000 a second | 8.5 | 802,445 | 116, 221 | 2.0, 6.8 | 0.3 | 1 |
| Once | 0.6.0, `--mix real` | 14.0 | 400,667 | 121, 155 | 2.2, 5.2 | 1.2 | 241 |
| Once | 0.6.0, `--default-lookups` | **19.4** | 399,917 | –, 249 | –, **16.8** | – | 1 |

No event or lookup failed in any run. In the run of the real mix the host withheld much CPU, and the drivers retried 545,968 `overloaded` events.
The first attempt at the default lookups ended before any load, because pinning the nodes to their cores failed. The run in the table is from another such machine, without a control beside it.
Nothing here explains the 17.1 of the first round, since the host was quiet.

### The targets

Each figure is the median of three runs, unless it says otherwise. Valkey's is 23.8 µs.

| Target | Figure | Verdict |
|---|---|---|
| Whole and pipelined: 2.5 times Valkey, or 9.5 µs | 2.25 times, 10.6 µs | **Missed** |
| 24 tenants spread, pipelined: 2 times, or 11.9 µs | 1.86 times, 12.8 µs | **Missed** |
| The default settings: 1.6 times, or 14.9 µs | 1.64 times, 14.5 µs. Round by round: 1.42, 1.64 and 1.59. 0.5.1: 1.35 | Met, by less than the spread |
| Those three keep a p99 of 250 ms to acknowledge, and 10 ms to look up | 154 and 4.6; 154 and 4.3; 156 and 5.4 | Met, in every run |
| 800,000 a second within the waits, for ten minutes | Within the waits in one run of 20 timed seconds | Not shown for ten minutes |
| Default lookups keep the waits, and add at most 1.5 µs | One run: 4.9 µs more, and a lookup p99 of 16.8 ms | **Missed** in that run |
| `--mix real` costs at most a fifth more | One run: 14.0 µs, against 14.5 | Met in that run |
| Full batches: 2 times Valkey for a backfill, and 1 times for steady traffic | Not part of this measurement | Not shown |
| A restarted node serves at full speed | Not part of this measurement. See [its entry](warm-rejoin.md) | Not shown |

No profile was taken in these runs. [loop-cost](loop-cost.md) has the latest.

## The earlier measurement, at `58fbd5f9`

It met no target for cost. The medians were 24.7 µs for Valkey, 16.4 for 0.5.1 and 16.1 for 0.6.0 with the default settings, and 11.2 for 0.6.0 whole and pipelined.
The two measurements are from different machines, so their difference is no measured gain: 0.5.1 itself moved from 16.4 to 17.6.

| Round | System and traffic | µs an event | Saved a second | Ack p99, ms | Lookup p50 and p99, ms | Failed | Late, ms | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|---|
| 1 | Valkey | 24.2 | 399,999 | 167 | –, 17.6 | 0 | – | 5 |
| 1 | 0.5.1, whole | 14.7 | 399,417 | 169 | 1.0, 3.8 | 0 | 0.9 | 1 |
| 1 | 0.5.1, default | 16.4 | 399,834 | 202 | 1.0, 3.8 | 0 | 1.0 | 1 |
| 1 | 0.6.0, default | 15.1 | 400,917 | 172 | 2.3, 5.5 | 0 | 1.0 | 1 |
| 1 | 0.6.0, whole, pipelined | 10.7 | 401,167 | 154 | 1.9, 4.3 | 0 | 0.4 | 1 |
| 1 | 0.6.0, pipelined | 52.8 | **147,064** | **14,579** | 29, **886** | **4,338,479** | 137 | 910 |
| 2 | Valkey | 25.9 | **381,132** | **13,592** | –, **336** | **320** | – | 544 |
| 2 | 0.5.1, whole | 14.2 | 399,333 | 164 | 1.0, 3.8 | 0 | 1.0 | 38 |
| 2 | 0.5.1, default | 16.0 | 400,000 | 176 | 1.0, 3.5 | 0 | 1.0 | 2 |
| 2 | 0.6.0, default | 20.3 | 403,833 | **2,674** | 3.1, **127** | 0 | 87 | 77 |
| 2 | 0.6.0, whole, pipelined | 11.2 | 401,084 | 156 | 2.0, 4.8 | 0 | 0.6 | 13 |
| 3 | Valkey | 24.7 | 399,999 | 336 | –, 20.4 | 0 | – | 27 |
| 3 | 0.5.1, whole | 14.2 | 399,333 | 163 | 1.0, 3.8 | 0 | 1.0 | 1 |
| 3 | 0.5.1, default | 16.7 | 400,583 | 210 | 1.0, 3.6 | 0 | 1.0 | 1 |
| 3 | 0.6.0, default | 16.1 | 399,333 | 208 | 2.4, 5.7 | 0 | 0.9 | 5 |
| 3 | 0.6.0, whole, pipelined | 11.5 | 399,333 | 160 | 1.9, 4.6 | 0 | 0.5 | 4 |

Two runs of 0.6.0 missed the waits. In both the host withheld much CPU and the drivers were late, so the waits are partly the drivers' own.
In the pipelined one the nodes answered `overloaded` and `unavailable`, and the drivers gave up on 4.3 million events and lookups. In the default one they retried 98,924 `overloaded` events, and lost none.
No run of 0.5.1 had as much withheld, so these runs do not say whether it would have done better. The host is the likely cause, but that is not proved.
