# Floods, and leaders that lack CPU

[The credit](credit.md) bounded memory and protected neighbours, and left most aims of overload missed. This entry is the second step, for writes.

## Before and after

Two clusters of six nodes of two cores shared a machine of 32, one with plain senders and one with cooperating ones. The builds differed only in these changes, and took
turns. Rates are multiples of 700,000 events a second. Each figure is of 6 seconds, on nodes under two minutes old. **The host took 7 to 12% of the CPU in the first two
runs of each build,** and none in the third. No checked answer was wrong.

| Trial | Senders | Before | After | Aim |
|---|---|---|---|---|
| One node runs a third of the time: ack p99, s | Plain | 8.8, 8.0, 7.4 | 5.7, 2.0, 1.1 | 1 |
| | Cooperating | 5.2, 6.2, 8.0 | 4.8, 3.4, 4.0 | 1 |
| Thousands of events given up afterwards | Plain | 250, 860, 149 | 0, 0, 0 | 0 |
| Its lookup p99, s | Plain | 3.1, 4.0, 4.8 | 5.7, 4.4, 2.2 | 0.1 |
| | Cooperating | 0.5, 0.8, 0.4 | **1.8, 1.7, 0.8** | 0.1 |
| One tenant floods the shared requests: neighbours' ack p99, s | Plain | 5.7, 4.8, 1.5 | 4.8, 5.7, 1.2 | 1 |
| | Cooperating | 3.4, 1.7, 0.9 | **4.8, 3.1, 3.1** | 0.5 |
| Its lookup p99, ms | Plain | 548, 502, 422 | 97, 68, 53 | |
| It floods its own path: neighbours' ack p99, s | Plain | 2.8, 4.8, 1.5 | 4.8, 4.8, 0.8 | |
| | Cooperating | 1.5, 1.4, 1.5 | 2.6, 2.6, 0.8 | |
| Writes calm after a kill, s | Plain | Over 5, over 5, 2 | 3, 0, 1 | 3 |
| Full collections in a run | Plain | 1, 4, 5 | 0, 0, 0 | 0 |

The changes were not timed one by one. The tenants' trials came right after the slow node's, whose mark then lasted 20 seconds.

**The neighbours of a cooperating flood fared worse,** and the flooding tenant saved less: 18, 94 and 39 thousand events a second, against 115, 122 and 288. The suspect is that build's
[window](#a-tenants-window), which has since been changed. Replicas that the planner moved off the slow node are another. Three nodes of two cores then took a cooperating flood on a tenant's own
path, one run each. The tenant saved 239,000 a second before all this, 167,000 with the first window and 220,000 with the second, and its neighbours' ack p99 was 0.9, 1.4 and 0.8 s.
The flood of shared requests has no valid run with the second window, since other processes took the nodes' cores.

General floods did not improve. Offered 900,000 and 1.8 million events a second, those three nodes saved 263,000 and 318,000, or 59 and 71% of the 450,000 that we took for their peak.
Lookups had 1.6 of the 6 cores, and the compiler 0.7 to 1.3. That is one run, with the first window.

## A leader that lacks CPU

The planner needed 15 seconds and a saturated loop, and read only the kernel's counters. A stopped process is in none of them. A loop now also adds up how long its
tasks take by the clock. What neither its CPU time nor its wait in the run queue explains was stolen.

| Option | Verdict |
|---|---|
| Hand over whenever the leader's work is later than its followers' | A leader always has more to do, and a hot shard would chase round its three nodes |
| Any wait for a core | At full size the network's tunnel made 75 of 96 machines look starved |
| **Over half of a busy loop's time is stolen, or it waits three times as long as it runs, while its process leaves a third of its cores unused** | Chosen. Three readings confirm it, and it travels with the disk's speed in a follower's answer, so the same rule hands over |

On real nodes the handover came after 2.6 and 3.5 seconds. It was not enough: on three nodes the ack p99 stayed at 8 s with 1.7 of 6 cores idle, since a third of the requests
still came to the slow node's door. That door now refuses after 50 ms, with `Retry-After: 0`. Two things spoilt the first try. `RefusalPace` held each refusal for up to a
second, and a fixed credit of 1 MiB went on refusing when the CPU was back.

The table's build drew the line at 40% and kept the mark for 20 seconds. With a host that steals in bursts that could mark several nodes, so the line is now 55%, and the
mark lasts about twice as long as its cause did. That was not timed. Lookups stay slow until their sender reads the routes again, which this driver does every 5 seconds.

## What was promoted

| When | MB for each young collection, about every 2 s | What |
|---|---|---|
| Half load | 5 to 10 | Apparently history's blocks, kept results and lists, which live for seconds |
| A general flood | 15 to 85 | Entries, frames and bodies in flight, which overflowed a survivor space of 44 MB |
| One tenant floods the shared requests | 100 to 150 | Requests that were handed back whole, and paused for 2 s with their packed events |
| The same now | 20 to 35 | |

Such a request now keeps only its count, and the survivor space is twice as large. At the first row's rate a busy node still has a full collection every few minutes.

## A flooding tenant

Its events are skipped after its first link, so retractions alone still pass. An event that is handed back cost the parser and the HTTP thread about 1.0 µs, and now 0.8: passing
over JSON is nearly half of reading it. A skipper that only counts quotes and braces might save 0.15 more, and was not built. A sender of nothing else is now asked to stay away
for 3 seconds, and the runs are too noisy to show what that gains.

The credit was sized by what is saved, but events that would be handed back held it while they were read. The line then grew beside idle cores. They now have an allowance.

An account whose writes have all been refused for half a second gets 256 KiB. In the model a full cluster parsed 2,000 requests of 2,000, and now under 60.

## A tenant's window

A whole tenant could have 4 MiB proposed. The first new window was what it runs in twice its quickest commit plus 100 ms, from 256 KiB to 8 MiB. In floods of its own an
erasure's median was then 0.2 to 0.4 s on three nodes, and the longest 1.0. We did not time the old window the same way.

That was a wrong guess. On busy nodes most commits take far longer than the quickest, so the window lowers the rate, which lowers the window. A model shows the collapse. The window
is now also at least 600 ms of the tenant's rate, up to the old 4 MiB. So only a slow tenant has less than before, and only a distant one more.

## What lost, or stays

- **A short line in a flood** (`experiments/short-flooded-line`) makes the door calm in 2 seconds, as the write window was. But new cookies rose from 14 to 21% in one run of each, and
  `OverloadTest` saved too little of a flood's retries. `FlowControlTest` allows 5 seconds, where it allowed 8.
- **Calm within 5 seconds of a plain flood** is mostly not the server's to give. At twice the peak the driver holds 10 seconds of the peak, and gives events up only at that age. Saving
  at the peak while the rest expire takes 5 seconds at best. We saw 7 and 8.
- **The least credit of 6 MiB** lets a very slow cluster queue for 2.5 s, where the window allowed 0.7. At less credit a queue cannot be told from spread tenants' long epochs, and
  the credit would shrink with the rate that it causes. That is reasoning, and was not tried.
- **`BatchLine` stays.** Each gateway's loop may have 512 KiB open at a late shard, which for 96 machines is more than any bound on the delay.
- **`Pacer` stays,** as what works out a shard's debt. A new replica beside three sound voters no longer counts as needed, nor does a starved voter, for five minutes.
- **Writes still have three ways into the log.**

## Faults

The simulator's broken links may now pass only small messages, its slow disks may hang, and its slow CPUs may be plainly stolen. `faults` has `narrow-links` and `starve`. It has no
disk that hangs.
