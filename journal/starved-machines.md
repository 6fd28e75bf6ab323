# A machine that does not get its cores

## Problem

On [twelve machines](twelve-machines.md) one host withheld two thirds of its guest's CPU for ten minutes. The balancer
counted a loop's own CPU time, so that machine looked like the idlest, and leaderships kept returning to it.

## What is measured

A loop now reports the share that it used of the time that it could have had: running / (1 − waiting). The wait is the
kernel's count of time in the run queue, plus the loop's share of the machine's steal time. We first meant to report
running + waiting. But a healthy loop on two cores runs 30% and waits 25 to 28%, so every one would have passed for hot.

## Options

| Option | Why or why not |
|---|---|
| Only count the wait, and let `Efforts` mark the node's speed down | By the arithmetic of `Bin`, a loop gives up its first replica at a speed of 0.35 and its only leadership at 0.09. Speeds fall 3% a report and stop at 0.2 |
| Empty any node whose loops mostly wait | An overloaded node's loops also run 30 to 50% and wait 40 to 60%, behind its own lookup thread. Its hot shard would overload the next node, and three machines would end up leading nothing |
| **Empty one whose loops mostly wait while the process uses under two thirds of its cores** | Chosen. Then something else has them |

Only the last was built. Two reports in a row confirm it. Leaderships go first, since that copies nothing and takes the
lookups along. A relieved machine looks well, so the only test is to give it work again, after 1, 4, 16 and 60 minutes.

## Moves between busy nodes

Offered 750,000 events a second, six nodes of two cores made 20 handovers in 100 seconds, and one shard moved twice in
ten. Each node in turn was the hottest. Work now moves for heat only to loops that are under 70% busy, and a leadership
only to one that is 25 points calmer.

## Tests

`StarvedMachineTest` runs the real control plane on simulated time. A simulated machine with a slow CPU reports itself
starved, so the seeds reach this code too. The control group's own leadership is not moved.

Six real nodes of one core and one loop took 60,000 events a second, and eight busy processes joined one node's core.
In the first run that node lost one replica and kept two. It had fallen behind by then, so it counted as recovering,
and the balancer left its shards alone. The ack p99 was still 2.5 seconds after 90. Such a node's health is now ignored.
In the second run its three replicas began to move after 31, 46 and 61 seconds. The ack p99 was up to 3.4 seconds for
50, mostly while `Pacer` slowed a shard for that node, and 175 ms at the end. In both runs elections had taken its
leaderships before the balancer could.
