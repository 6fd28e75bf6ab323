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
saved. No estimate may stop a tenant, so the time asked for is at most twice what the write has waited there.

`HopelessWritesTest` offers 6,000 writes to slow epochs, with a timeout of a second. Without the rule 1,010 were logged and 183 acknowledged. With it 1,103 and 1,101.

Taking the newest write first would need no estimate, but reorders a tenant's events, which [makes them dearer](credit.md).

## Lookups in a flood of writes

An epoch is acknowledged before it is delivered. One client reads its write back, its connection then answers at that position, and other clients pass that `as_of` on. So nearly all of the tenant's
lookups ask for a position that the slices lack. They go to the loop, and on to the home.

`HeldAcks` holds a spread tenant's acknowledgments of links until their epoch is delivered, for at most a second and half of the caller's time. It does so while commits and deliveries both take over 100 ms. They took 20 to 80 at a load that the
nodes could bear, and 160 to 320 in floods. Reads are unchanged, so **Prefix** and **Fresh** are too.
