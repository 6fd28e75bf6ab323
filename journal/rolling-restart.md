# A warm-up before a node joins

## Problem

A rolling restart should add at most 100 ms to a write. With `Pacer` ignoring loading voters it no longer slowed any shard, yet the three stops had writes of 963, 2,782 and 3,180 ms.
[Failures](rolling-restart.md#every-run) has the method. Each wait began as a restarted node led its first shard. Handovers between warm nodes took 10 to 85 ms.

We traced one such moment, at a lower rate. Within two seconds the node loaded 308 classes, 208 of them for lambdas, and hit 72 traps in compiled code. Its profile was flat.

## Wrong guesses

- **The drafting of epochs is the cold code.** It was under a tenth of the loop's samples, so we did not have followers draft for practice.
- **Leaderships return too fast.** Three nodes have four shards, and one of them was enough for the whole wait. There is no smaller step to take.

## Tried

Only leading runs all of a leader's code. So `--warm-up` runs three scratch nodes and a driver in the process, at 10,000 events a second, before the node starts.

| Warm-up | Slowest write after each stop, ms | Seconds added to a start |
|---|---|---|
| None | 963, 2,782, 3,180 | |
| 15 seconds of traffic | 473, 248, not run | 24 |
| **20 seconds, in which a scratch node restarts** | 1,691, 365, 278; and 160, 491, 932 | 29 |
| The same, with a second driver for the Java client | 6,589, 3,854, not reached | 37 to 41 |
| 15 seconds and the restart, with small segments and checkpoints | 8,392, 1,811, not reached | 30 to 35 |

The 1,691 lies in a stall that began eight seconds before the stop, with idle cores. In the last two runs the machine was overloaded: the driver was over 200 ms late, and writes took
seconds before any stop. They show nothing about those variants, which deserve a quiet run.

The scratch restart has no proven gain over the second row, whose run left more time between nodes. We kept it because peers hit about 100 traps at their first handover.

## Choice

The option is off by default. A shard has only two replicas while the node warms up, and a slow machine can pass `--rebuild-after`. Warming up beside the real node would avoid that, but
would take memory from a node that may be full, and mix two clusters in one log. A node kept about 60 MB more afterwards. We did not measure whether the driver's code makes its own slower for good.

## What is left

| When | Slowest write, ms | What we saw |
|---|---|---|
| The node first leads | 190 to 470 | About 60 traps after the first variant, many in code that runs during a checkpoint |
| Two seconds after the next node's SIGTERM | 280 to 490 | Lookups reach the restarted node for the first time, with more traps |
| The node joins, and fetches its missed log | 130 to 480 | The leaders' loops go from half busy to 70%. All nodes shared one disk |
| Two restarted nodes carry all the load | 280 to 930 | Loop, lookups and compiler fill both cores |

In the 932 ms run, the node's loop was still 94% busy after `/readyz` said yes. That waits only ten seconds for replicas to catch up, which may be too short. We did not confirm it.

## Every run

Each node got SIGTERM two seconds after the one before was ready, at 140,000 events a second on 40,000 people. The table has the slowest write, in milliseconds, until the next stop,
or for at least 11 seconds after the last. In a calm second it takes about 100 ms.

| | By default, one run | With `--warm-up 20`, two runs |
|---|---|---|
| The first node stops | **963** | 160, and **1,691** in a stall that began before the stop |
| The second | **2,782** | **491**, **365** |
| The third | **3,180** | **932**, **278** |
| Seconds until a node is ready again | 25 to 39 | 44 to 58 |

The aim of adding at most 100 ms to a write is missed. A handover takes under 90 ms between warm nodes. But much of a write's code runs only on a leader, so a node that has restarted
is slow for its first seconds as one. The warm-up compiles most of that code first. The [waits that remain](rolling-restart.md) come when lookups move to that node, and while it fetches the log that it has missed.
A node that has just started takes up to 1.7 seconds over the writes sent to it: send them by `/readyz`.
