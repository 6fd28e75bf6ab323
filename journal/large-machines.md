# One node on a large machine

## Problem

One thread ran all of a node's shards. A saturated node used about 1.2 cores whatever its machine had, so the manual needed 200 small machines for three billion
identifiers. It told owners of large ones to start several nodes on each, and to give those one zone. Forgetting the zone could put all three replicas of a shard on one machine.

## Options

| Option | Why or why not |
|---|---|
| Move more work off the one loop | Parsing and lookups have left it already. What remains is the shards themselves |
| Several loops over one log and one set of peers | The log, its syncs and admission would be shared between threads, and the simulator could no longer replay a node |
| A supervisor with one JVM for each loop | Each would compile the same code, and none could read another's tables or use its memory |
| **Several whole protocol stacks in one process** | Chosen. Each loop is a member with an ID such as `a~2`, so the protocols stay as the simulator has checked them |

Only the last was built. Commit 1659e908 had an earlier form of it. This one differs in four ways.

| Then | Now | Why |
|---|---|---|
| Each loop had an equal share of `--memory` | They pool it, with the free pages | A whole tenant lies on one loop, so large machines would have spread as many tenants as small ones. And a directory could not gain loops, since its data would overflow the first one's share |
| A port for each loop, named in the routes | One port. A loop borrows the read windows of the others | Clients route to machines, and a batch over several slices is still answered in place |
| A move between two loops gave the machine two votes for a moment | The old voter goes first | Both orders have one round trip in which one machine's loss stops the shard. This one keeps a rule that the simulator can check at all times |
| A node that came back with fewer loops had the rest drained | It starts as many as the cluster lists | See the first seed below |

We first meant to route each lookup to the loop that has its tenant. That fails for a call with many tenants, and would have put loops into all of the lookup code.
Borrowing needs nothing there: a window was already safe to read from any thread. It needs only that the loops' clocks have one origin.

## What the simulator found

The seeds are those of the code at the time.

- **Seed 189.** A node came back on an empty disk with two loops in place of three, and its peers then rebooted. Their replicas waited for the third loop to say what they
  might have forgotten. The manual's remedy, to start the node on an empty directory, had already been taken. Draining could not help, since the shards had no leader.
  So we deleted the draining. A loop that a node starts late serves no clients until the next restart.
- **Drill 14.** A node gained a loop after its backup. In the restore a newer directory listed that loop, and all waited for it to be marked. A seal now says how many
  loops the copy had, and the first loop gives up the later ones. The file `loops-N` keeps a copy that left out the folders from passing for such a backup.

## Figures

Field traffic on 400,000 people, on one AMD EPYC of 32 cores, without TLS. Each layout is **one run**: about 30 seconds of warm-up, 10 timed, and then the higher rate on the
same nodes. All answers were right. Nodes of eight cores had 32 GiB and ZGC, and the others 8 GiB and the serial collector.

| Nodes × cores | Loops, lookup threads | Offered, thousands a second | Saved | CPU, µs an event | Of that, loops | Busiest loop | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|---|---|---|---|---|
| 6 × 2 | 1, 1 | 400 | 400 | 14.3 | 6.3 | 48% | 178 | 5.5 |
| 6 × 2 | 2, 1 | 400 | 399 | 14.2 | 6.7 | 27% | 164 | 5.5 |
| 6 × 2 | 1, 1 | 700 | 518 | 17.4 | 7.4 | 78% | 10,209 | 213 |
| 6 × 2 | 2, 1 | 700 | 641 | 15.7 | 6.6 | 47% | 8,238 | 197 |
| 3 × 2 | 1, 1 | 250 | 250 | 15.7 | 7.2 | 66% | 281 | 15 |
| 3 × 2 | 1, 1 | 350 | 330 | 13.5 | 6.4 | 77% | 846 | 114 |
| 3 × 8 | 6, 3 | 800 | 780 | 17.8 | 9.1 | 50% | 10,008 | 6,522 |
| 3 × 8 | 6, 3 | 1,200 | 985 | 15.7 | 8.7 | 70% | 7,084 | 7,663 |
| 3 × 8 | 4, 1 | 1,000 | 789 | 20.1 | 10.5 | 86% | 10,352 | 10,645 |

The four drivers of the large nodes were 2.5 to 7.7 seconds
late, so those waits are partly the drivers'. The last row also lost CPU to its host. A run with four loops and two lookup threads was lost, since its drivers started late.

- A second loop on two cores left the cost at 400,000 level, although messages rose by half, and saved a quarter more under overload. So a node gets three loops for every four
  cores. Our first guess was one for every two.
- We guessed that one lookup thread would serve four loops. It was 93% busy at 28,000 lookups a second, so there is now one for every two.
- With six loops, the loops' cost of an event was a third above that of one loop. ZGC, refusals and fan-out all differ between those runs, and were not told apart.
  On a busy machine, four loops on five cores with the serial collector cost 7.2 µs at 500,000, and answered 99.2% of lookups in place.

## Refusals beside idle loops

In those runs millions of events were refused as `overloaded` while the busiest loop was half idle. Our first suspect, the bound on a queue's weight, was wrong: ordinary events weigh
nothing. Under a backlog an epoch shrank to 1,500 events a slice, and deliveries go one at a time. That holds a tenant of two slices to about 100,000 events a second.
Commit bb58c537 lets such epochs grow. These runs came after it and some other changes, with the default loops, six drivers, 16 to 26 seconds of warm-up and 8 timed. Each is one run.

| Nodes × cores | Variant | Offered, thousands a second | Saved | CPU, µs an event | Of that, loops | Busiest loop | Ack p99, ms | Lookup p99, ms | Drivers late, p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 6 × 2 | | 400 | 403 | 15.0 | 6.8 | 29% | 176 | 6.3 | 2.6 |
| 6 × 2 | | 700 | 704 | 14.2 | 6.6 | 51% | 3,397 | 3,683 | 9.0 |
| 3 × 2 | Three drivers | 250 | 249 | 14.2 | 6.8 | 33% | 181 | 10 | 2.8 |
| 3 × 2 | Three drivers | 400 | 401 | 10.7 | 5.3 | 42% | 191 | 27 | 2.4 |
| 3 × 8 | Serial collector | 500 | 504 | 15.3 | 7.7 | 34% | 178 | 24 | 16 |
| 3 × 8 | Serial collector | 1,000 | 1,000 | 13.8 | 7.0 | 65% | 730 | 2,144 | 2,138 |
| 3 × 8 | ZGC | 700 | 706 | 15.1 | 7.9 | 51% | 290 | 278 | 274 |
| 3 × 8 | ZGC; the host withheld 44 s | 1,000 | 835 | 13.4 | 7.8 | 63% | 6,719 | 10,679 | 10,670 |
| 3 × 8 | ZGC | 1,300 | 997 | 16.6 | 8.8 | 86% | 10,008 | 8,489 | 8,485 |
| 3 × 8 | ZGC, `--spread 0` | 1,000 | 999 | 12.4 | 6.3 | 61% | 401 | 1,153 | 1,150 |

Three nodes of eight cores save a million events a second, but **not within the waits**. That is at most 2.5 times what three of two cores save, where the aim was 3.5.
Their lookups' wait is not known, since the drivers could not keep up on the eight cores that were left.

- **Fan-out is not free.** With 18 shards the loops take 7.0 µs an event at a million, and with 6 shards 5.3 at 400,000. Messages for each event nearly double.
  Fewer shards than loops, and messages between a node's loops that skip TCP, were not tried.
- **The loops are uneven.** The busiest does up to 1.9 times the work of the median one. The remaining refusals were of a few spread tenants, whose oldest write had waited
  1.5 seconds. These runs are too short to show what the balancer makes of that.

## Trunks

On twelve separate machines of six loops, packets were the limit, at 3.5 of 8 cores. A request became 72 calls on 72 sockets.

We kept each pair of loops' connection, with its handshake, receipts and duplicate check, and made it a stream inside one socket between the two nodes. Sending by node and
sorting at the receiver would have needed all of those again for each loop. Each stream has a window of 1 MiB, so a loop that stands still blocks no other.

These are four nodes of six loops and two cores on one busy machine, without TLS, lookups or spread tenants, at 200,000 events a second. Each is one run of 10 seconds.

| | TCP segments between nodes, a second | CPU, µs an event | Of that, loops and trunks | Ack p50 and p99, ms |
|---|---|---|---|---|
| A socket for each pair of loops | 11,000 | 14.1 | 9.5, 0 | 61, 99 |
| Each node dials its own trunk, and writes at most every 3 ms | 6,600 | 13.5 | 7.5, 1.6 | 66, 158 |
| **Two nodes share one trunk, written on a grid of 5 ms** | 3,700 | 14.7 | 8.5, 1.3 | 75, 116 |

On loopback a packet is cheap, so trunks save no CPU there. At half that rate the first form cost 27 µs against 19, and saved only a quarter of the segments.

`TrunkTest` failed in 3 of its first 20 runs. A stream was listed only after its opening had been sent, so a quick answer was dropped, and the handshake had to time out.

## A detour through the same machine

`faults cut-one-link` on nodes of several loops failed once in three runs: a spread tenant took no writes for a minute. A caller that cannot reach a leader tries another of the
shard's replicas as a relay, and could pick a loop of its own machine. Relays are now on a third machine. `SharedMachineTest` fails without that.

## A false alarm

In one run a loop's first scrub found seven live segments missing. Three nodes of an earlier, failed run were still alive. The script had deleted their directories, lock files
included, and made new ones under the same names, where the old nodes went on deleting files by name.

## What held three nodes of eight cores back

A light driver in C, which is not in this repository, sent a million events and 133,000 lookups a second. It checks only
that answers are fresh enough. Each row is **one run** of 14 seconds, after about 30 of warm-up, without TLS.

| Collector | Loops | CPU, µs an event | Ack p50, p99, ms | Lookup p99 of whole and spread tenants, ms |
|---|---|---|---|---|
| ZGC, growing its heap | 6 | 17.9 | 454, 1,233 | 5, 14 |
| ZGC, with a fixed heap | 4 | 15.2 | 275, 827 | 3, 9 |
| Generational Shenandoah | 4 | 15.2 | 1,173, 2,033 | 4, 11 |
| Parallel | 3 | 14.0 | 431, 1,296 | 10, 29 |
| Parallel | 4 | 12.2 | 175, 289 | 5, 8 |
| Parallel | 6 | 14.6 | 175, 320 | 3, 8 |
| **Parallel, with the shorter waits below** | 6 | 13.1 | 101, 371 | 3, 4 |
| The same, set to widen a tenant at 40,000 events a second on a slice | 6 | 14.0 | 118, 320 | 3, 8 |
| Parallel, with the shorter waits | 4 | 15.7 | 137, 4,756 | 6, 14 |

The last three rows also have other changes to writes. With three loops, one lookup thread was 97% busy and the other
36%, so connections are now dealt to those threads directly.

**The shorter waits.** A spread write crosses a trunk about ten times, and each crossing waited for the grid of 5 ms. The
grid is now 1 ms for every two trunks. In one quiet pair of turns, that alone took the ack from 167 and 275 ms to 130
and 214. The beat now counts machines and not loops. Its own turns were spoilt by a host that withheld CPU, or fell behind.

**A million within the waits did not last.** Two runs had an ack p99 of 144 and 151 ms, and lookups of 5 or less, for
their first 20 seconds at that rate. Another took 1.15 million at 159 and 5 ms for seven. Each then had slow seconds,
and the one with four loops collapsed. The balancer moved tenants at about those times, so its line for a hot loop went
from 50% to 62.5%. That was not timed, and one slow spell began two seconds before the moves, so checkpoints are a suspect
too. Offered 1.3 million, all three fell behind. The run that could widen tenants did so at 1.15, so we left that out.

Three nodes of two cores kept the waits at 400,000 and not at 470,000. So the ratio is 2.5 to 2.9, and 3.5 is still missed.
