# Overload from all tenants

## Problem

Offered twice what it can save, a cluster saved 67% of its best rate, and lookups had a p99 of hundreds of milliseconds. We measured
nine two-core machines, with each thread's time, the collector's log and a watchdog on the loop. The hosts were shared, and a machine
often lost 20% and sometimes 80% of a core to them, so only large differences count.

| Offered a second | Saved | Young pause, median by node | Loop running, and waiting for a core | Lookups' p99 |
|---|---|---|---|---|
| 150,000 | 151,000 | 17–31 ms | 32–53%, 7–29% | 25 ms |
| 250,000 | 239,000 | 25–46 | 42–59%, 17–34% | 90 |
| 500,000 | 245,000 | 50–117 | 45–58%, 21–32% | 163 |

No machine was out of CPU. Each gateway had 16 MiB of one key's bodies under way, two seconds' worth, and each collection traced all that
they had become: a dozen small objects for each of 700 tenants a request. A mixed request counted as a success whatever became of its events, so its
window never narrowed.

## Options

One run each at 500,000 a second. Each pair ran on the same warm nodes.

| Option | Saved, without and with | Lookups' p99 | Verdict |
|---|---|---|---|
| One window for the node, steered by how late the loop runs a timer (median over 1.5 ms) | 276,000 and 234,000 | 123 and 88 | Dropped |
| The same at 0.7 ms | 180,000 | 48 | Dropped |
| **Each account's window narrows while its writes take over 300 ms** | 275,000 and 273,000 | 135 and 84 | Kept |
| With refused bodies paced to 50 MB a second, not 500 | 297,000 | 81 | Kept, by the number of cores |

The loop's lateness looked like the perfect sign: local, blind to slow tenants and elections, and the very thing that a lookup feels. But two thirds
of a loop's work comes from other gateways. A busy or starved node cut its own window to the floor and stayed late, while a quiet one kept 16 MiB waiting for it.

The writes' own time had been rejected earlier, since one slow tenant makes every mixed request slow. So a request is late only if over a third
of its events are unsaved at 300 ms. Otherwise it steps aside, and its large parts are left to their tenants' own windows. Lateness never narrows below 2 MiB
for all senders together, so a distant or cold cluster is slowed at worst.

The excess first waits, unparsed, and only what is beyond 4 MiB is refused. A sender that waits for its answers is thereby slowed and sees no 429, and
a window that has room never stands idle until the next retry.

## Wrong guesses

- **Requests that have stepped aside need no bound.** In one run a slow machine kept them for seconds, the heaps filled, five nodes had full collections
  of 0.4 to 0.9 s, and the lookups' p99 was 4.3 s. They now count against 12 MiB.
- **The loop waits for a core, so it needs a short time slice.** With 0.1 ms from `sched_setattr`, in two alternating pairs, the p99 was 32 and 21 ms against 21 and 21.
- **Other collector options would halve the pause.** With one set on each node, huge pages, a tenuring threshold of 1 and cards of 128 bytes changed nothing
  clearly. Two parallel threads gave 27 to 36 ms under overload and G1 21, against 38 to 77. A profile put 40% of a pause in dirty cards, and most of the rest in tracing.
- **A fixed pace for refusals suits any machine.** On eight cores it held the `overload` storm's senders below the rate that they must offer.

## What is left

With pauses back at their calm length, the slow lookups are those of spread tenants: a p99 of 107 ms against 34 for the others. We take them to be waiting for a
slice to get an epoch that another slice has already shown, but did not trace one.

## One slow tenant

At 350,000 a second the widest tenant fell behind, its retries made most requests late, and only 210,000 were saved. The largest slow tenant no longer counts
when a request is judged, and its parts are refused while an earlier one is over 2 s old. Narrowing a tenant's window when a part took 600 ms was dropped: it refused
events at 150,000 a second on a starved node.

## The rate falls with time

The last series ran on one cluster, a run a minute, in this order:

| Offered a second | Saved | Lookups' p99, ms | Young pause, median of the nodes |
|---|---|---|---|
| 150,000 | 150,000 | 23 | 15 |
| 300,000 | 310,000 | 44 | 21 |
| 600,000 | 323,000 | 74 | 30 |
| 600,000 | 337,000 | 51 | 26 |
| 600,000 | 230,000 | 119 | 39 |
| 350,000 | 232,000 | 125 | 38 |

An earlier series fell in the same way (307,000, 260,000, 235,000), and we blamed the hosts. This time they took little. In the last run the loops waited twice as long for a
core, and the machines spent about 0.6 cores outside the node, against 0.45. The nodes had at most 1.7 GB. We did not find what that work was.
