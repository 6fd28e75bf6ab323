# Bringing the planner to rest

## Problem

In [the full-size run](full-size.md) the planner made 2,500 changes of leader and 565 moves of a replica in 40 minutes, with one fault. We laid the nodes' logs
beside each machine's samples, from which we worked out what its loops must have reported.

| Of the changes of leader | Backfill | Peak |
|---|---|---|
| All | 1,190 | 1,309 |
| Away from a machine that was starved, or had been within four minutes | 395 | 764 |
| Back to one that had been | 333 | 370 |
| Away from a hot loop | 63 | 20 |
| Others: knock-on evening out, and leaders whose replica moved | 399 | 138 |
| Of all these, undone within two minutes | 325 | 471 |

We had blamed five bad machines. In fact **75 of the 96 counted as starved at some time.** Hosts withhold cores in bursts, and the network's tunnel is another process, so a
machine with 3% stolen looked starved once it was busy. Each burst cost a machine its three leaderships, after 25 s a replica from each loop, and a calm minute later it
got all of them back. Of the replicas' moves, 176 left a starved machine and 228 went to one that had been. The homes of six spread tenants also moved within three minutes
of the peak's start, each for heat, and one of those moves began the storm of calls.

## What changed

| Before | Now |
|---|---|
| A probation of 1, 4, 16 or 60 minutes, in which a machine was given nothing and led nothing. All probations ended at once when over a third of the machines were in one | One number: the seconds that a machine has been starved, with a half-life of ten minutes. Only a machine that is starved now loses anything |
| After it, the emptiest machine was the best target | A move of choice goes only to a machine whose number is about as low as the giver's. One that must be made prefers the lowest |
| A starved leader handed over to any replica that was not | Only to one with at most half its number. A shard that starves whoever leads it then moves ever more rarely |
| Replicas left after 25 s, whatever their size | Once the number passes twice the cell's median by the time that copying the replica there and back takes, at 10 MB/s. That is the rule for renting or buying skis |
| A machine over 85% of its room gave to the emptied one | Only from 90% |
| Any part but the heaviest could leave a hot shard, and a spread tenant's home weighs no bytes | The busiest spread home on a shard stays. A busy cell gives up only whole tenants |
| A busy home shared its shard and loops | `BusyHomes` clears them, if the tenant has 50,000 events a second and more work than an average loop, and its leader is 40% busy. The home then changes its leader or replicas only for starvation or repair |

`RestTest` models a cell of 16 machines in which each has a burst of 10 to 40 s about every eight minutes, for half an hour, with three seeds.

| Planner | Changes of leader | Moves of a replica |
|---|---|---|
| Before | 292 to 456 | 149 to 202 |
| The fading number, and replicas leave after one copy's time | 257 to 331 | 238 to 362 |
| There and back, against the target's number | 227 to 233 | 35 to 61 |
| **And against the cell's median** | 185 to 198 | 1 to 4 |

The second row was worse than the old planner: where every machine has bursts, every one earns a number that pays for a copy, and some other has a lower one by chance.
What remains of the changes of leader is about three for each burst, which is the relief itself.

## Rejected

| Option | Why |
|---|---|
| Only lengthen the probation | With 75 machines in it, the cap of a third would have switched relief off, or left nobody to take work |
| Clear a home's loops only while it is busy | The balancer would fill them each night, and clear them each morning. A tenant of eight slices or more keeps what it was given |
| Count the tunnel's CPU as the node's own | A node cannot know which other process works for it |

## What we got wrong

We first kept the numbers only in the control leader's memory, thinking that it seldom changes. In [the rehearsal](rehearsal.md) it changed twice in ten minutes, since a starved leader
now hands over by itself. Fifteen seconds after the second change, six replicas were on their way to the worst machine. From level 3 each loop therefore keeps its own number, and reports it.

We also judged a target only against the giver. In the rehearsal two machines that were often starved twice sent three replicas each to the one that had just been emptied, for evenness.
A replica that could stay now goes only to a machine whose number is under twice the cell's median, plus 30 s.
