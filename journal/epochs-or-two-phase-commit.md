# Epochs, against two-phase commit with ordered locks

## Problem

Epochs send all of a tenant's events through one leader. Two-phase commit has no such funnel: any node can run a merge,
locking only the profiles it touches. If contention is rare, it might be the better way to spread a tenant.

## What was built

`experiments/cross-shard` has a two-phase commit on the product's own Raft groups. A link reads the index. A repeat then
commits its marks with no lock. Anything else locks its profiles and new identifiers in key order, checks that they are
still the right ones, prepares on each shard, commits a decision, and writes. All that a node has for another in one
turn of its loop is one message, and one log entry.

It was given every advantage: a request's events run at once in no order, and it has no unlinks, limits, versions, log
or recovery. It keeps identifiers as text, so its byte counts are unfairly high, by perhaps two times.

Both ran on three simulated machines (round trip 1.3–2 ms, fsync 1–2 ms, computing free), four shards, 30,000 generated
people, batches of 500 in a closed loop. A hot event adds a new cookie to one profile, which is replaced every 500. Each
run's number of profiles matched union-find. Ranges are over seeds 11 and 12, at commit `f378c60`.

| Traffic | Clients | Epochs, events/s | p99 ms | Two-phase, events/s | p99 ms |
|---|---|---|---|---|---|
| Backfill | 16 | 300,000–305,000 | 27 | 173,000–178,000 | 57 |
| Steady | 1 | 30,500 | 18 | 23,600–24,500 | 33–41 |
| Steady | 16 | 305,000–307,000 | 28–29 | 254,000–256,000 | 53–57 |
| Steady, 1% on a hot profile | 16 | 308,000 | 29 | 5,500–5,600 | 1,900–2,000 |
| Steady, 10% on a hot profile | 16 | 306,000–309,000 | 29 | 1,500 | 9,100 |

For 1,000 steady events from 16 clients, epochs sent 14 messages and two-phase commit 72–121. With 10% hot it sent
about 3,000, and synced 500 times against 2.

## Choice

Epochs. We expected two-phase commit to win without contention, since a repeat takes it only a read and one commit. It
did not: a batch waits for its slowest event, and nearly every batch of 500 has a merge in it. With contention it falls
to one merge per lock hold, about 55 a second on each hot profile, and one event in a hundred is enough to stall all
batches behind that.

What the comparison leaves out is the funnel itself, because computing is free here. The limit of one home is measured
in `scaling.md`.
