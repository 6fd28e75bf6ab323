# Letting lookups gather

## Problem

Field traffic brings each node about 2,000 single lookups a second. Each wakes the loop and finds the caches cold, so it
cost 70 to 80 µs on two-core machines, and 15 when sent flat out. The floor's cost 40 on such machines at another time, with
a poll, a read and a write for each. Ours made the same three calls: 0.87 polls, 1.1 reads and one write.

## Options

A bypass of our HTTP layer could have saved at most a seventh of a lookup, by the profile below, and would have been a
second way to serve a request. Sharing wake-ups needs no second way, and helps the messages between nodes as well.

A first trial used one cluster of six two-core machines, at 90,000 events a second, and switched between rounds:

| The loop sleeps between polls for | µs an event | Wake-ups a second on one node | Lookup p50, ms |
|---|---|---|---|
| Not at all, before and after | 34.5, 35.6 | 1,790, 1,940 | 3.9, 3.0 |
| 1 ms | 33.0 | 1,220 | 5.3 |
| **2 ms** | 33.5 | 950 | 5.4 |
| 2 ms, and timers and tasks wait too | 32.8 | 800 | 7.4 |

For lookups alone 1 ms gained nothing and 2 ms gained 17%, in one run each. Timers and tasks still end the sleep, so
nothing that the node itself starts is delayed.

## When not to

A sleep throttles a client that waits for each answer: one connection would get 500 lookups a second. Nothing in a request
tells such a client from a stream of visitors. So `PollPace` tries, and compares the rate with what it was without. If it
falls by a quarter, the pace is dropped for a second, and then for twice as long each time, up to a minute.

That alone was not enough, twice:

- 64 waiting connections on a slow machine lost less than a quarter, and stayed paced. They made 28,000 lookups a second, at
  27 µs. Now a loop whose polls already find eight lookups is left alone, and the same test gave 61,000 to 86,000 at 12 to 18 µs.
- A default lookup waits again for each of its messages. Paced, its median was 9 ms in place of 1.7. Now the pace ends when
  over 5% of lookups need another node.

## Result

Two clusters on the same machines took turns, one with `--poll-interval 0`.

| | Without | With |
|---|---|---|
| Six machines, 75,000 events a second: µs an event | 44.6, 44.1, 43.3 | 40.3, 38.8, 38.2 |
| Lookup p50, ms | 3.1, 3.1, 2.9 | 3.9, 3.8, 5.1 |
| Lookup p99 | 20, 15, 14 | 15, 15, 16 |
| Ack p99 | 376, 208, 238 | 304, 281, 267 |
| An earlier build, 60,000 events and 12,000 lookups a second: µs an event | 51.3, 50.2, 51.8 | 47.4, 45.7, 45.8 |
| Six machines, 12,000 lookups a second alone: µs each | 74, 79, 71 | 70, 67, 77 |
| One machine, 20,000 a second alone on three nodes, not alternated | 50, 51, 51 | 33, 31, 38 |

So field traffic gains 11%. We guessed that this would be the lookups' own cost. But at 2,000 a second on a node they
gain little by themselves, and most of it must be the peers' messages and the syncs that now share a wake-up.

## A lookup, part by part

Lookups alone at that rate, with the pace, on two of the six machines:

| Part | Share, % | In the floor |
|---|---|---|
| Sending. Half of it wakes these machines' tunnel | 23 | Yes |
| Sleeping, waking and polling | 17 | Yes |
| Receiving | 4 | Yes |
| Netty's buffers and pipeline | 8 | Yes |
| The head, the route, the key and the query | 10 | Only the head |
| The tenant, its replica, the tables and the proof | 16 | Only the tables |
| Normalising, and writing the answer | 6 | Only the answer |
| Memory leases and metrics | 3 | No |
| The idle cluster, the compiler and the rest | 13 | |

No part of ours is over a few percent, so none was trimmed. In a profile of field traffic with three lookups for every 15
events, lookups were then about 13% of the node. These machines count no cache misses.

Sampling the loop whenever it had not polled for 2 ms found about 1% of its time there, nearly all of it a turn of committed work and the
flush after it. Holds of over 8 ms were a twentieth of that, mostly the start of a checkpoint, which sums up every tenant at once.
The p99 that remains is the collector's pauses and the hosts' stolen time.

## Default lookups: nothing kept

At a fixed 20,000 a second on one machine, three alternating runs:

| | µs each | Messages each | p50, ms |
|---|---|---|---|
| As they are | 91, 91, 88 | 0.76 | 1.7 |
| The loop sleeps for them too | 71, 62, 65 | 0.30 | 9.1 |
| Only their rounds start 2 ms apart | 93, 86, 78 | 0.58 | 2.6 |

The second spends the whole 10 ms. The third saved 3% of field traffic with default lookups on six machines, and is in
`experiments/lookup-cost/paced-rounds.patch`.

## Flat out

On the 8-core virtual machines of these runs, lookups over 64 connections cost 1.7 to 2.2 Valkey `GET`s, and default ones 2.8 to
3.6. `lookup-cost.md` had 1.5, 2.0 and 2.3 on another machine. The pace is not the cause: with it off, two runs gave 1.5 to 2.0 and
2.7 to 3.8. We did not run the older build here. In one of six runs the 64 connections seem to have stayed paced, at 30,000 lookups a second.
