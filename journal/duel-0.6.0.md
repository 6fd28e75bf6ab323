# 0.6.0 against 0.5.1 and Valkey

**Question.** Does 0.6.0 meet issue 65's targets for cost? The release, `f6eb9771`, misses all three ratios to Valkey, and keeps the waits in each.

- With the default settings it costs 14.7 µs an event, 0.5.1 costs 16.7, and Valkey 22.1. It was cheaper than 0.5.1 in each round, by 12%, 9% and 19%, and the ranges do not overlap.
- With pipelined lookups it costs 12.5 µs, and with whole tenants as well 10.1.
- An earlier measurement met the default row's target narrowly. This one has about the same cost for idgraph, and a cheaper Valkey.
- Lookups wait longer than in 0.5.1: a median of 2.3 ms against 1.0, and a p99 of 5.4 against 3.6.
- **It does not hold 800,000 events a second** for ten minutes, or for four. Default lookups miss their targets too.

## Method

0.5.1 is `d057aa4d`. 0.6.0 was measured beside it three times: at `58fbd5f9`, at `9674843e`, and at `f6eb9771`. The fixes after that last one are to `profiles=true` and the archive, which these runs do not use. Each was built from source, without the AOT cache, and driven by its own `bench`.
Each measurement had a fresh machine, a virtual AMD EPYC of 32 cores that ran nothing else, on a shared host. The layout is [the manual's](../docs/performance.md#against-valkey):
six nodes of two cores and 8 GiB, six drivers on the other 20 cores, loopback, and no TLS. Valkey was 9.1.0, on the same cores.

Each run starts a fresh cluster, backfills 400,000 people, and offers 400,000 events a second. idgraph warms up for 60 seconds and Valkey for 3, and then 20 seconds are timed.
A window that short can miss a checkpoint, and includes some of the compiler's time. The cost is the servers' user and system time for each saved event.
`bench` checked idgraph's answers, and found none wrong. Valkey's were not checked.

The systems took turns in three rounds, with seeds 1, 2 and 3. *Whole* is `--spread 0`, and *pipelined* is `--pipeline`.
*Withheld* is the steal time of all 32 cores during the whole run, set-up included, which took 79 to 184 seconds. *Late* is the p99 of how late idgraph's drivers sent their lookups.

## The release, at `f6eb9771`

| Round | System and traffic | µs an event | Saved a second | Ack p50 and p99, ms | Lookup p50 and p99, ms | Late, ms | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| 1 | 0.5.1, default | 16.7 | 399,333 | 136, 198 | 1.0, 3.6 | 0.9 | 2 |
| 1 | 0.6.0, default | 14.7 | 400,167 | 121, 170 | 2.3, 5.4 | 0.9 | 2 |
| 1 | Valkey | 22.6 | 399,999 | –, 144 | –, 11.8 | – | 2 |
| 1 | 0.6.0, whole, pipelined | 9.7 | 399,417 | 92, 146 | 1.9, 4.3 | 0.3 | 0 |
| 1 | 0.6.0, pipelined | 12.6 | 399,417 | 118, 148 | 1.9, 4.3 | 0.4 | 1 |
| 2 | 0.5.1, default | 16.5 | 399,583 | 135, 189 | 1.0, 3.5 | 0.9 | 1 |
| 2 | 0.6.0, default | 15.0 | 399,834 | 122, 157 | 2.3, 5.5 | 0.9 | 1 |
| 2 | Valkey | 22.0 | 399,999 | –, 75 | –, 10.1 | – | 1 |
| 2 | 0.6.0, whole, pipelined | 10.1 | 399,333 | 93, 148 | 1.9, 4.3 | 0.3 | 0 |
| 2 | 0.6.0, pipelined | 12.1 | 399,417 | 117, 150 | 1.9, 4.2 | 0.3 | 1 |
| 3 | 0.5.1, default | 17.2 | 399,417 | 138, 211 | 1.0, 3.9 | 0.9 | 1 |
| 3 | 0.6.0, default | 13.9 | 400,083 | 120, 155 | 2.2, 5.2 | 0.9 | 1 |
| 3 | Valkey | 22.1 | 399,999 | –, 184 | –, 11.8 | – | 0 |
| 3 | 0.6.0, whole, pipelined | 10.3 | 400,917 | 95, 157 | 1.9, 4.4 | 0.3 | 1 |
| 3 | 0.6.0, pipelined | 12.5 | 400,667 | 118, 152 | 1.9, 4.3 | 0.3 | 1 |

Nothing failed or was retried, and no node had a full collection. The largest resident peak was 2.3 GB, and 2.6 in 0.5.1.

### Default lookups and the real mix, at `a0420e38`

These took turns on another machine, shortly before the release's last fixes. Nothing was given up, and no node had a full collection.

| Round | Traffic | µs an event | Saved a second | Ack p50 and p99, ms | Lookup p50 and p99, ms | Events retried as `overloaded` | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| 1 | Default | 15.5 | 399,333 | 128, 178 | 2.4, 5.6 | 0 | 9 |
| 1 | `--default-lookups` | 17.7 | 436,650 | 133, **773** | 4.0, **1,237** | 861,009 | 8 |
| 1 | `--mix real` | 14.5 | 400,583 | 122, 160 | 2.2, 5.5 | 0 | 1 |
| 2 | Default | 14.9 | 401,000 | 121, 163 | 2.3, 5.6 | 0 | 1 |
| 2 | `--default-lookups` | 19.8 | 407,400 | 138, **342** | 4.0, **25** | 1,521,233 | 1 |
| 2 | `--mix real` | 16.4 | 399,833 | 126, 169 | 2.4, 6.0 | 0 | 1 |
| 3 | Default | 17.2 | 400,667 | 130, 203 | 2.6, 7.8 | 0 | 29 |
| 3 | `--default-lookups` | 18.8 | 399,417 | 129, 242 | 3.8, **14** | 675,043 | 4 |
| 3 | `--mix real` | 15.5 | 401,250 | 124, 169 | 2.3, 5.7 | 0 | 5 |

A run that saved more than was offered was still catching up from its warm-up, which lowers its cost for an event.

### 800,000 events a second, whole and pipelined

| Build | Timed | Saved a second | µs an event | Ack p50 and p99, ms | Lookup p50 and p99, ms | Events and lookups given up | Withheld, CPU-s |
|---|---|---|---|---|---|---|---|
| `a0420e38` | 600 s | **692,794** | 11.9 | 383, **10,008** | 2.3, **10,008** | **64,408,243 and 940,113** | 16 |
| `35687991` | 240 s | **780,526** | 11.9 | 419, **10,008** | 2.4, **10,008** | **6,835,928 and 1,699,089** | 147 |

No answer was wrong. The first run had 47 full collections and logged `memory_full`, which [has its own entry](ten-minutes-at-800000.md). Its nodes ended with 66 GB on a disk that had 80 free.
The second was run to look for a leak, and found none: 135 to 226 MB of each heap was live. We then wrongly blamed the tables for the first.

The second run's miss is not explained. Its drivers were late, with a p99 of 2.3 ms. Three nodes used 1.7 to 2 of their two cores in its first 80 timed seconds, against 1.5 to 1.8 for the others.
The planner moved 20 tenants, and a leader slowed its writes four times to let a replica catch up. So little CPU was spare for catching up. The 8.5 µs of an earlier window of 20 seconds did not last.

### The release's targets

Each figure is the median of three runs, unless it says otherwise. Valkey's is 22.1 µs.

| Target | Figure | Verdict |
|---|---|---|
| Whole and pipelined: 2.5 times Valkey, or 8.8 µs | 2.19 times, 10.1 µs | **Missed** |
| 24 tenants spread, pipelined: 2 times, or 11.1 µs | 1.77 times, 12.5 µs | **Missed** |
| The default settings: 1.6 times, or 13.8 µs | 1.50 times, 14.7 µs. Round by round: 1.54, 1.47 and 1.59. 0.5.1: 1.32 | **Missed** |
| Those three keep a p99 of 250 ms to acknowledge, and 10 ms to look up | 148 and 4.3; 150 and 4.3; 157 and 5.4 | Met, in every run |
| 800,000 a second within the waits, for ten minutes | One run: 693,000 saved, and p99s of 10 s | **Missed** |
| Default lookups keep the waits, and add at most 1.5 µs | 3.3 µs more, and p99s of 342 and 25 ms | **Missed** |
| `--mix real` costs at most a fifth more | 15.5 µs, against 15.5 | Met |
| Full batches: 2 times Valkey for a backfill, and 1 times for steady traffic | Not measured again. [Two earlier runs](real-mix.md) had 2.2 times once warm, and 0.89 | Not shown, and missed |
| A restarted node serves at full speed | Not measured again. [Its slowest write](warm-rejoin.md) took 405 and 559 ms | Missed then |

No profile was taken in these runs. [loop-cost](loop-cost.md) has the latest.

The manual's figures for memory are still 0.5.0's. One backfill of a million people on the release took 413 MB of tables, and 581 MB when spread, or about 82 and 115 bytes an identifier.
That is a third of the manual's people, with no control beside it. We had kept too few events for `bench` to check its answers.

## The second measurement, at `9674843e`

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

### The targets then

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

## The first measurement, at `58fbd5f9`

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
