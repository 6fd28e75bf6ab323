# Overload that feeds itself

[On 96 machines](full-size.md#the-hard-cases-worst-first) the cluster gave up 14% of its events while it was 39% idle. Two loops of feedback did that.

## A storm of calls

Three machines took up to 126,000 messages a second. We had inferred that lookups at late replicas began it. **That guess was wrong.** The profiles showed followers whose waits
for a position ran out after 3 s, and a leader that passed a read barrier and then failed at once. Both happen at a shard where a home is *arriving*. The control leader's log had the rest: 59 s into the peak the
planner moved a spread tenant's home to the shard on just those three machines, and the move took 10.5 minutes, where it usually takes seconds.

Every lookup and write was sent on to the successor, and asked it again until its deadline. `RetryGate` should have held them, but it opens whenever the shard answers, and it answered its other tenants. By the code, that makes about
30 calls of each. We infer that these starved the move, which begins again after each failure. We did not reproduce that last step.

| Change | Requests between nodes for 2,000 calls a second, simulated: before; after |
|---|---|
| **One call follows a moving home** (`HomeSearches`). The others wait at their gateway, unsent | A whole tenant: 9,970; 287. A spread one: 2,184; 150 |
| **A gateway's loop has at most 64 short reads open** for a tenant at a shard, and about 512 for all (`ReadLines`) | While the home is silent: 6,124; 81, and 4,881; 105 |
| **A follower keeps 128 waiting.** Hedged reads were answered elsewhere, but left their waits and timers, and every job went through them all | |
| **`ServiceException` is a `CompletionException`.** It had no stack trace, but each future wrapped it in one that had: 9 to 30% of those loops | |

A plain limit on open reads has two flaws, and each has a planted bug:

- Reads of a position that no replica has would shut out those that a replica can answer. So a read waits only for reads that need no more than it does.
- After 6.5 s of silence the first in line has no time left. It fails at once, and so does the next, and the shard gets every read after all. So after a failure the newest goes next.

| Option that lost; none was built | Why |
|---|---|
| A `RetryGate` for each tenant | The first four attempts pass it, and a shard without a leader would get a gate's worth from each of a hundred tenants |
| The first waiting call looks for the home | It may be a long poll |
| A timer wheel | The heap of timers was slow because it held every abandoned wait. With the bounds it is small |
| A lane of their own for heartbeats | They waited for the loop, and not for the socket. What a loop can be sent is now bounded |
| Affected lookups share the view of the highest position | One slice without a leader would hold up reads that need nothing of it |

Reads that list members have `ReadShares` instead, and writes have credit.

## Work whose caller has gone

A write was dropped only once its time was over. In a backlog each reached its epoch just before that, so it was logged, its answer came too late, and it was sent again. The queue takes 1.5 s of
writes, and the run's callers waited 2 s, of which the door may use half.

Now a spread tenant's leader measures how long its epochs take from their draft, and from their proposal. At both points it refuses links that have less time left, with 429, since nothing of them is
saved. No estimate may stop a tenant, so only a write that has waited 200 ms there is refused, and the time asked for is at most twice its wait.

**Our first version did nothing for real clients.** Over HTTP a write goes on for 6.5 s whatever its `timeout`, so that its fate becomes known, and the leader saw only that limit. The simulated test had given it the
short one. From level 3 a call says how much earlier its client stops waiting. A run on real nodes showed this, by setting the tenant's position against the acknowledgments.

`HopelessWritesTest` offers 6,000 writes to slow epochs, with a timeout of a second. Without the rule 1,010 were logged and 183 acknowledged. With it 1,103 and 1,101.

Taking the newest write first would need no estimate, but reorders a tenant's events, which [makes them dearer](credit.md).

On real nodes we killed the leader of one tenant of 8 slices, with a round trip of 10 ms and a timeout of 2 s. Four nodes, the driver and its proxy shared four cores of a crowded machine, so **these runs
show no gain.** The new ones had only the first version.

| Build | Events a second | First acknowledgment, s | Logged; acknowledged, thousands | Given up |
|---|---|---|---|---|
| 7a7fba3a | 80,000 | 1.2 | Not counted. It stalled again after 16 s | None |
| New | 80,000 | 0.7 | 1,448; 1,448 | None |
| 7a7fba3a | 90,000 | 1.0 | 1,460; 1,449 | None |
| New | 90,000 | Collapsed before the kill | 1,190; 479 | 1.4 million |

**One loop of feedback is left.** Offered 200,000 a second there, the finished version acknowledged 2,500 and 7a7fba3a 500. The new one logged twelve times what it acknowledged, and most attempts ended in the driver's own
timeout. By its code, the driver counts its patience from when a request begins to wait for a connection, but sends the whole `timeout`. So it hangs up just after sending. A gateway sees that, but does not tell
the leader, whose queue has the write by then. A call that cancels a write would close this. As a check we let a copy of the driver count from the sending. In one run, 1,505,000 of 1,538,000 logged events were then
acknowledged. The real driver is unchanged.

## Lookups in a flood of writes

An epoch is acknowledged before it is delivered. One client reads its write back, its connection then answers at that position, and other clients pass that `as_of` on. So nearly all of the tenant's
lookups ask for a position that the slices lack. They go to the loop, and on to the home.

`HeldAcks` holds a spread tenant's acknowledgments of links until their epoch is delivered, for at most a second and half of the caller's time. It does so while commits and deliveries both take over 100 ms. They took 20 to 80 at a load that the
nodes could bear, and 160 to 320 in floods. Reads are unchanged, so **Prefix** and **Fresh** are too.

These are the p99 of lookups in `4x writes`, in ms, with the holding switched on and off in turns on the same nodes. The turns took 8 s each.

| Three nodes | Off | On | Lookups that found their slice behind: off; on |
|---|---|---|---|
| Sharing four cores with the driver; held always, or by deliveries alone | 81, 97 | 68, 31; 53, 41 | 3 to 4%; 0 to 0.6% |
| The same, as built | 97 | 58 | 5%; 0.2% |
| Two cores each | 41 | 37 | 5%; 1% |

We saw no cost in events saved: 484,000 and 489,000 a second in the last row. **The target of 25 ms is missed, and the cause is now the collector.** In a flood, young pauses take 2 to 3% of a node's time, about 30 ms each.
An event makes some 4 KB of garbage, and no one place makes much over a tenth of it. `tenant mixed` has as many pauses.

| Two cores each, one run | Median pause | 2x | `4x writes` | `tenant mixed` | Saved in `4x writes` |
|---|---|---|---|---|---|
| Serial, as built | 28 to 33 | 63 | 37 | 31 | 489,000 |
| Parallel, two threads | 19 to 20 | 81 | 22, 19 | 22 | 370,000, 432,000 |

We kept Serial, since only it [gives the heap back](collector.md), and the writes were slower in that run, whether by the collector or by the host. Cooperating senders and six nodes were not measured.
Lookups and writes got no fixed shares of the CPU: in a plain flood of 4x, before the holding, 212,000 events a second were saved, against 512,000 beside few lookups, and the lookups' p99 was 0.9 s.
