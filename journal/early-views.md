# Lookups that pass an epoch

## Problem

A default read must show everything that any earlier read has shown. So it waited for every committed epoch to run at
the home and to reach the slices. A busy tenant always has such an epoch: at full load the median lookup took 16 ms on
loopback, and the p99 about 60.

## Options

Only the last was built.

1. **Read at the last delivered epoch.** That is enough for writes, which are acknowledged after delivery. But a
   follower, the log or the change feed may already have shown a later position, so each would need to know what the
   leader has released.
2. **Send gateways a filter of what the pending epochs change.** Tens of kilobytes to every node for every epoch.
3. **Send the home the keys.** It answers with the newest position, and says that the slices need only the delivered
   epochs, unless a pending epoch may affect one of the keys.

## Choice

The third changes no promise. If no pending epoch affects an identifier, the older slices show it exactly as it is at the
newer position.

The filter has to exist before the epoch has run, so it lists what the epoch reads: the keys of its unsettled events, and
the members of the profiles in its read set. The helper builds it, and the same filter picks the index entries that a
stale draft needs. It takes 20 bits a key, since a batch of 66 lookups waits if any one of them is a false positive.

## Result

In the runs of `overlapping-epochs.md`, where the overlap changed too:

| Single lookups, p50 / p99 ms | 0.1.0 | Now |
|---|---|---|
| Offered 450,000 events/s | 17 / 66 | 3.6 / 17 |
| Flat out | 16 / 62 | 8.6 / 29 |

With overlap alone, flat out, it was 16 / 56. With early views at 350,000 a second it was 2.1 / 12.

**The target of 10 ms is missed**, and by more on real machines: 24 / 75 flat out. A lookup still makes four round trips,
and passes twice through the leader's thread. That thread catches a draft up in one step of several milliseconds, and a
lookup also waits for an epoch that is committed but has not begun, since it may yet prove void. We did not measure
how much each of these adds.

## Timed again

Once a lookup needed only the home's round, early views took the p99 of default lookups in field traffic from 22–23 ms
to 7.0–9.6. They stay. `lookup-cost.md` has the runs.
