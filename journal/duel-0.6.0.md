# 0.6.0 against 0.5.1 and Valkey

**Question.** Does 0.6.0 meet issue 65's targets for cost? It meets none of those that were measured.

- With the default settings it costs 16.1 µs an event, and 0.5.1 costs 16.4. That is within the spread of the runs, so **no gain is shown**.
- With whole tenants and pipelined lookups it costs 11.2 µs, which is 2.2 times Valkey's events a CPU-second. 0.5.1 costs 14.2 with whole tenants and single lookups.
  The lookups are sent differently, so the 21% is not a like-for-like gain.
- Lookups wait longer. In the runs that kept up, the median rose from 1.0 ms to between 1.9 and 2.4, and the p99 from 3.5–3.8 to 4.3–5.7.

## Method

0.5.1 is `d057aa4d`, and 0.6.0 is `58fbd5f9`, before the release's last fixes. Each was built from source, without the AOT cache, and driven by its own `bench`.
The machine was a virtual AMD EPYC of 32 cores that ran nothing else, on a shared host. The layout is [the manual's](../docs/performance.md#against-valkey):
six nodes of two cores and 8 GiB, six drivers on the other 20 cores, loopback, and no TLS. Valkey was 9.1.0, on the same cores.

Each run starts a fresh cluster, backfills 400,000 people, and offers 400,000 events a second. idgraph warms up for 60 seconds and Valkey for 3, and then 20 seconds are timed.
A window that short can miss a checkpoint, and includes some of the compiler's time. The cost is the servers' user and system time for each saved event.
`bench` checked idgraph's answers, and found none wrong. Valkey's were not checked.

The systems took turns in three rounds, with seeds 1, 2 and 3. *Whole* is `--spread 0`, and *pipelined* is `--pipeline`.

## Every run, in order

*Withheld* is the steal time of all 32 cores during the whole run, set-up included, which took 79 to 184 seconds. *Late* is the p99 of how late idgraph's drivers sent their lookups.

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

The two quiet runs of 0.6.0 on the default settings cost 8% and 4% less than 0.5.1 in the same round. One of them is inside 0.5.1's range.

## The targets

Each figure is the median of all three runs. Valkey's is 24.7 µs.

| Target | Figure | Verdict |
|---|---|---|
| Whole and pipelined: 2.5 times Valkey, or 9.9 µs | 2.21 times, 11.2 µs. 0.5.1, without pipelining: 1.74 | **Missed** |
| 24 tenants spread, pipelined: 2 times, or 12.4 µs | One run, which failed while the host withheld CPU | **Not shown** |
| The default settings: 1.6 times, or 15.4 µs | 1.53 times, 16.1 µs. 0.5.1: 1.51 | **Missed** |
| Those three keep a p99 of 250 ms to acknowledge, and 10 ms to look up | Whole and pipelined: 156 and 4.6. Default: 208 and 5.7, and one run missed both | Met in the median for these two. Missed in the one spread, pipelined run |
| 800,000 a second for ten minutes | Not run | Not shown |
| Default lookups keep the waits, and add at most 1.5 µs | Not run. See [the figures on three nodes](shared-read-barrier.md) | Not shown |
| `--mix real` costs at most a fifth more | Not run. See [its entry](real-mix.md) | Not shown |
| Full batches: 2 times Valkey for a backfill, and 1 times for steady traffic | Not part of this measurement | Not shown |
| A restarted node serves at full speed | Not part of this measurement | Not shown |

The time for measuring ran out before the default lookups, the real mix and 800,000 a second. Those come next, with the spread, pipelined traffic on a quiet host.
No profile was taken, so these runs do not say why the default settings gained so little.
