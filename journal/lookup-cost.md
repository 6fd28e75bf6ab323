# What a lookup costs

## Problem

Field traffic sends one lookup a request. The aims: with `at_least` at most 1.5 times a Valkey `GET` over 64 connections,
and a default lookup at most 2 times. `lookup-entries.md` has the design that removed the messages.

## Result

`experiments/lookup-cost/run`, three nodes on 8 cores of a quiet machine. Each figure is all servers' CPU, beside a Valkey
run just before it, which took 9.1 to 11.9 µs.

| | µs | Times Valkey: median, range | Runs |
|---|---|---|---|
| Whole tenants, `at_least` | 14.4–19.7 | 1.54, 1.3–1.8 | 6 |
| Spread tenants, `at_least` | 13.1–17.6 | 1.48, 1.2–1.6 | 6 |
| Whole, default | 17.4–22.0 | 2.02, 1.5–2.4 | 6 |
| Spread, default | 21.7–24.4 | 2.30, 2.1–2.4 | 3 |

The first three are at their aims, within the noise. **The last misses by 15%.**

That is a server that never sleeps. At a fixed 1,333 lookups a second on each of 9 nodes, one costs 90 µs, with a wake-up,
cold caches and the idle cluster's own work. We did not take those apart.

## Part by part

A profile of whole tenants' `at_least` lookups in that test, on a busy machine:

| Part | Share, % |
|---|---|
| Sending, receiving and polling in the kernel | 50 |
| Reading the head, the route and the key | 10 |
| The index, the profile and the ID's text | 6 |
| Showing that the replica is fresh | 5 |
| Finding the tenant by name | 4 |
| The rest of the handler: normalising, the replica, JSON | 6 |
| The rest of HTTP, and Netty | 19 |

Freshness and the name are cache misses, among 2,400 tenants. That is why a whole tenant's lookup costs no less than a
spread one's, which takes a SHA-256 but is among 24.

## Each change by itself

Three alternating runs each, unless said otherwise. `experiments/lookup-cost/without.patch` has the switches.

| Change | Traffic | Without | With | |
|---|---|---|---|---|
| Routes | Lookups alone, 12,000 a second on 9 nodes | 148–156 µs, 1.36 messages | 89–95 µs, 0.02 | Kept |
| Rounds leave together | Spread default lookups, 64 connections | 37–40 µs | 22–24 µs | Kept |
| Early views | Field traffic with default lookups, 6 nodes | p99 22–23 ms | 7.0–9.6 ms | Kept |
| | One spread tenant at the same rate | p99 11–31 ms | 9.1–10.7 ms | |
| A connection for lookups and probes | Field traffic with default lookups | p99 7.5–8.7 ms | 7.5–9.7 ms | No gain here |
| Rounds at most every 2 or 4 ms, for whole tenants too | 64 connections, busy machine, two runs | 23–48 µs | 30–49 µs | Dropped |

Early views change no CPU figure beyond the noise. The second connection is for a peer that is being sent a checkpoint over
a slow link, which loopback cannot show and we did not time; `TcpNetworkTest` shows only that a small message passes 24 MiB.
Asking a second replica after three times the usual wait, in place of 20 ms, and reusing the normaliser were not timed alone.

## Default lookups: what we chose

They use the home's round. The slice's round would save the trip to the home, but needs acknowledgments and all reads to
wait for delivery, and writes are now acknowledged before it.

Each tenant still makes its own call to its home. Those that leave together share a packet each way, and one proof for each
shard. One message for all tenants would save some bookkeeping, but a tenant that has to wait would hold up the others.

We guessed that longer gaps between rounds would share more. With 64 connections a round already carries all that are
waiting, so longer gaps only let the caches go cold.
