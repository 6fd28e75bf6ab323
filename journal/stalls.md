# Stalls of a second in the brief's mix

**The problem.** In [the rehearsal](rehearsal.md#what-stands-in-the-way) the mix had an ack p99 of about a second, against a target of 250 ms, from stalls of one or two seconds in one second of ten.

Two causes are removed here. Both were measured or shown on one machine only, so this page does not say that the target is met.

## An earlier investigation

**Its branch was never landed and is lost, and its figures are from single runs** that we could not repeat or check. It found:

| Finding | Now |
|---|---|
| A moving home's chunks went one at a time while writes paused. A window cut the pause from 610–2,187 ms to 43–279. Other steps of a move still paused for 200 to 500 ms | The window was written again. The other steps are unchanged |
| `HeldAcks` should deduct the tick from what it measures. A threshold of 150 ms then seemed possible, but was never checked against a flood of writes | Not done |
| 83% of slow calls went to leaders on machines with under 25% idle CPU, which were not counted as starved | Not done |
| The move of a busy home's replica was called off as `stalled_move`, apparently while it copied cold history | Fixed, if that was the cause |
| A cell that is 80% full keeps moving small tenants | Not done |

With the first two, its ack p99 was 455 ms against 594, in one run each.

## A moving home's chunks

A home stops before it is sent, and its tenant's writes wait until it has arrived. It is small, but comes in pieces: 23 to 36 for 1.5 to 2.2 MB in the run below. Each cost a call and a commit, about 27 ms.

| Option | |
|---|---|
| Pack the pieces into fewer chunks | A chunk ends at most one array, so this needs a new stored form. Not tried |
| Let the receiver hold chunks that come early | New state in the leader, for a case that TCP makes rare. Not tried |
| **Send ahead, and go back after a refusal** | Only the sender changes. `ChunkReceiver` already takes each chunk once and in order, and refuses the rest |

`ChunkWindow` keeps up to 64 chunks or about 4 MB on their way. If one that was sent ahead fails, it and all after it are sent again, in half the width. Only the failure of a chunk that was sent in its turn ends the attempt, as before.
So a narrow link or a network that reorders falls back to one at a time. No message or format changes. It is behind level 3 all the same, since we did not run it beside 0.5.1.

We measured three nodes and the driver on four cores of a busy machine, with `bench --round-trip 5 --tenants 4 --spread 1 --people-per-partition 15000 --people 100000 --by-person --mix varied --rate 5000`.
A patch that was not kept moved the spread tenant's home about every five seconds, and switched between the two senders every 15 s, on the same nodes. Times are in ms, and the turns are in order.

| Sender | The three transfers | Ack p50 | p90 | p99 | Slowest of 300 |
|---|---|---|---|---|---|
| One at a time | 645, 622, 763 | 44 | 348 | 822 | 961 |
| Window | 59, 92, 104 | 30 | 48 | 169 | 209 |
| One at a time | 848, 716, 950 | 35 | 526 | 1,013 | 1,116 |
| Window | 82, 56, 60 | 25 | 38 | 134 | 166 |
| One at a time | 819, 863, 1,006 | 34 | 579 | 1,062 | 1,132 |
| Window | 82, 90, 97 | 30 | 49 | 251 | 432 |

No event failed, and the driver found no wrong answer. It said that it had fallen behind its timetable, though by only 2.3 ms at the p99. Homes move far less often in a real cluster, so these p99s show the cost of a move and nothing more.

`HomeMoveTest` loses and reorders chunks, and kills either leader. It catches the planted bug `refused-chunk-counts-as-adopted`.

## A move that copies cold history

A learner is promoted [only once it has the shard's cold files](bugs/moves-outrun-cold-files.md). `MoveWatch` allowed 30 s and a second for every 4 MiB of tables, and a busy home's shard has no tables but the most history.
After that time it changed the leader three times and called the move off. `ColdHistoryTest` shows this on simulated time, with a slow copy. **That it is what happened on the real machines is still an inference.**

| Option | |
|---|---|
| Count the cold bytes in the shard's size | A move behind a cut link would then go unnoticed for 40 minutes, with 10 GB of files |
| The leader reports that it is waiting for the copy | It cannot tell a slow copy from one that fails for ever |
| **The learner reports a copy that advances** | Chosen |

From level 3, a heartbeat lists the shards whose copy has just got further through a member's files than it had before. Such a move is not late until 35 s after the last report, and gains 30 minutes at most.
It gains nothing while one of the shard's replicas is down, since the promotion then does not wait. The cost is that a replica stays on a starved machine for as long as the copy takes, which it did before too.

## What we left out

The other three findings each change a threshold that was set against floods or starved machines. A seeded test can show that a number has changed, but not that it is better, and we made no such runs.

- `HeldAcks` protects [lookups in a flood of writes](storms-of-calls.md#lookups-in-a-flood-of-writes). It holds acknowledgments once commits and deliveries both take 100 ms, which is about one tick of a busy node.
- A machine counts as starved only if something else has its cores. Counting one that is merely busy could make leaderships chase their own load.
- We did not study why a full cell keeps moving small tenants.

## What we got wrong

- The first sign of a copy's progress was any bytes received. But a copy that fails reads the same indexes again at each try, and would have been excused for the whole 30 minutes.
- The first report could ask a replica that had just been reloaded for its members, which would have thrown in the heartbeat. We found that by reading, and no test had.
- `HomeMoveTest` first asked the directory where the home was after 3 s, but that hears only every 5. It passed by luck, and failed with a smaller tenant. It now asks every replica.
