# One read barrier for a poll's default lookups

## The problem

Default lookups added about 4 µs an event, and missed their p99 of 10 ms. Each went to the loop with its own futures, each spread
tenant made its own call to its home, and each shard then probed a follower. Six nodes at 400,000 events a second sent 35,000 to 39,000
messages a second, against 14,000 to 15,000 with `at_least`, and had a p99 of 25 to 212 ms.

Prototypes on 0.5.1, where `at_least` cost about 14 µs an event:

| | µs | Lookup p99, ms |
|---|---|---|
| 0.5.1 | 18.1 to 18.3 | 18 |
| A shared barrier | 16.7 to 17.8 | 15 |
| No wait for committed jobs, and 2 ms polls | 15.1 to 15.9 | 14 |
| And pipelined | 13.8 to 14.5 | 13 |

The last two are not linearizable: a follower may have run a committed batch, and shown it to a reader, before its leader has.

## The design

The lookups of one poll join a `ReadBarrier`, which goes to each loop as one task. Each lookup comes back with a reader of the tables
that is linearizable for it, and is answered on the lookup thread. That is woken once when all have passed, and looks after 2 ms
if some are late, so a slow tenant holds up no other. A lookup that gets no proof takes the old way, which finds leaders and waits out elections.

- **A whole tenant** passes once its leader here has run all that was committed. The leader hurries such a tenant, and does so while the
  proof is under way.
- **A spread tenant** gets its home's early view, for its keys.

From level 3 the *reader* gathers the quorum (`ReadRounds`, `TermSurvey`). It asks each home's leader for a claim and its views, all
tenants in one call. At the same time it asks one more voter of each shard for its term, choosing nodes that get a packet anyway, and none
if it is a voter itself. If most voters were in the claim's term after the read began, no later leader had been elected by then. The order of
the two answers does not matter, and no clock does. The terms travel as replication's messages, so a disk that went back is
no witness, just as it answers no probe.

| Option | Round trips a poll for each of six nodes, estimated | |
|---|---|---|
| The barrier, with each shard's probes and each tenant's call | 15 or more | Built; it serves at level 2 |
| One probe for each peer, by the leader | 12 to 15 | Leaders get their questions at different times, so each needs several rounds a poll |
| **The reader's survey** | 8 | It also saves a hop |
| One node gathers for all | 2 | Four hops, and every lookup waits for the slowest node |
| Followers run nothing that their leader has not | | It would spare the wait for jobs, but tie all replicas to the busiest |
| Leases | 0 | **Fresh** relies on no clock |

`LoopApis` no longer passes a default lookup to its leader's loop, since the barrier goes there by itself.

## Results

The runs are those of [the pipelined lookups](pipelined-lookups.md#results), on three nodes. These are the µs that a default lookup adds to one with `at_least`, on the
lookup thread and the loops together.

| | Before | After | p99 before; after, ms |
|---|---|---|---|
| Single | 23.0, 28.1, 23.1 | 12.2, 15.7, 13.5 | 144, 28, 9.7; 206, 16, 7.2 |
| Pipelined, one run | Collapsed: 11,000 of 20,000 a second | 10.7 | 7,533; 16 |

Only in the last single run, and the pipelined one, was the driver on time. That is 1.8 µs an event in place of 3.1, and 1.4 when pipelined. **So the aim of 1.5 is missed for single lookups, and the
waits at 400,000 events a second on six nodes are not shown.** More nodes take more packets. The survey was not timed apart from the barrier.

In their first half minute, with six new JVMs compiling on six cores, both clusters fell seconds behind. The new one answered 7,700 lookups a second and the old one 18,700.
We did not find out why.

## What is left

- A lookup that an undelivered epoch may affect waits for its delivery, and on a pipeline so does all behind it. Before these changes four fifths of
  the lookups over 10 ms were spread tenants', evenly over time, so we expect that to remain the tail.
- A whole tenant's lookup at a node that does not lead it still goes through the loop, one call each. Its waits overlap, but it is no cheaper.

## Tests

The simulator sends two of three default lookups through a barrier. Its third seed caught a barrier that made do with a known view.
It missed three other planted bugs in 150 seeds each: no witness, a witness of a later term, and no wait for committed jobs. They need a
deposed leader that has not heard of it, or a follower that is ahead, at the moment of a read. `ReadBarrierTest` scripts those moments, and catches all three.
