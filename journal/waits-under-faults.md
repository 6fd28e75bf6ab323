# Waits under faults

## Problem

Hedging, handovers and the slow-disk rule had been tested only in the simulator and on one machine. We ran them under field traffic on
nine, as the manual of 0.3.0 describes. Percentiles of a whole run hid the faults, so the benchmark now lists every wait.

At 70,000 events a second, a paused leader gave lookups a p99 of 26 ms over the next 10 seconds, and 651 ms in the first two. The
slowest took 2.3 s, though the election took 1.2. Every lookup over 100 ms was of a spread tenant. We read three causes from the code:

1. **A position outran a slice.** An epoch is acknowledged once the home has run it, and healthy slices soon show its position. The
   client passes that on with each later lookup, and the slice without a leader could not reach it.
2. **Stuck lookups held up their tenant.** One lookup that a node gave up on sent all of that tenant's to a queue with no time limit,
   with two requests in flight, behind those that waited for the election.
3. **A copy at a dead node counted as hope.** A lookup that had to be repeated went nowhere if the live queues were late and one copy
   was unanswered. It waited for its timer, which doubles and fires at 1.27 and 2.27 s.

## Options

| Option | Verdict |
|---|---|
| Fall back on the default read's early view | It needs the home's leader, which may be the dead node. Not built |
| Send the keys to any replica of the home, which leaves out the epochs whose filters they pass | Built. The filters were on every replica already |
| A queue for each slow tenant | An election stalls hundreds of tenants, each with connections. Not built |
| A third lane: a slow tenant's new `at_least` lookups keep the time limit, and only one that runs out of it waits | Built. Default lookups share one fate, and still go straight to the patient lane |
| Always replace a copy that came back, at the least late queue | Built. It adds no copies |

## Result

The three went in together, so we cannot say what each gave. One run each, on new nodes; p99, p99.9 and slowest lookup in ms:

| | Before | After |
|---|---|---|
| No fault | 15, 25, 60 | 13, 18, 39 |
| Paused | 26, 1,275, 2,321 | 13, 20, 38 and 11, 16, 66 |
| Cut off | 15, 40, 899 | 13, 46, 59 |
| Power lost | 15, 25, 405 | 10, 15, 24 |
| Rolling restart, 10 s apart at 70,000 before and 20 s apart at 100,000 after | p99 75 to 101, slowest 1,227 | 15, 26, 148 |

A planted bug that ignores the filters is caught by the simulator's sixth seed.

## Overload: tried, not kept

A request of many tenants counts as a success for its key's write window even if most of its events are refused. So the window never
narrows, and each refused event has been parsed and has sat through a collection. We let a request narrow it if three or more of its
tenants were refused. One run each:

| Offered a second | Saved, before and with it | Lookups' p99, ms |
|---|---|---|
| 340,000 | 282,000 and 321,000 | 49 and 40 |
| 700,000 | 230,000 and 216,000 | 284 and 61 |

Typical collections fell from about 60 ms to 35. In the second run one of the seven drivers was 5 s early. We left the change out: three tenants that
are out of room would shut the window on all others of that key. Narrowing with a floor and no pause would avoid that, and is the next thing to measure.
At 700,000 the busiest node used only 0.74 cores, so we suspect that the tunnels, carrying refused bodies, took the rest.

## Wrong guesses, and what is open

- We took 70,000 events a second for 70% of the cluster's rate. It was half at most, and at 100,000 the aims are missed.
- A first overload run showed a p99 of 176 to 299 ms, most of it the drivers' own collections. Lookups need a driver of their own.
- We blamed the drivers for the misses at 100,000 and used eight. That run was far worse, with or without the one driver that lagged
  (a calm p99 of 75 or 38 ms). More clients share fewer requests, and two nodes had lost 6 and 7% of their time to their hosts since boot. We did not
  find the cause, nor why one shard changed leaders seven times in the minute without a fault.
- With `timeout=200` and a median near 190 ms, that driver sends many events twice, which adds to the load.
- At 100,000 a leader with a limited disk did not hand over in 11 s. The limit may let most syncs through quickly, which a median of nine would miss. Not checked.
- A starting node takes writes before it is ready, and holds them for about a second.
