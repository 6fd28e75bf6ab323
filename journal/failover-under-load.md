# Failover under load

The aims, at 70% of the highest rate, are a lookup p99 of 25 ms and no write over 1.5 s while a leader fails, and 100 ms added by a rolling restart.
[Failures](../docs/failures.md) has the method and the figures after these changes. One run before them, whose driver was 165 ms late at p99, gave:

| | Lookups' p99, ms | Slowest write | Until a new leader |
|---|---|---|---|
| Paused | 44 | 1,803 | 1,060 |
| Cut off | 1,008 | 2,618 | 1,070 |
| Killed | 27 | 834 | 400 |

The changes were not timed apart on real nodes.

## Elections

MicroRaft gives a leader up after four heartbeats, and looks once a heartbeat. `ElectionTimer` does so after exactly three, or 50 ms after a connection is lost.
Both followers now time out together, so one that refuses a rival's trial vote begins its own again at once. The calls that wait for one group share one
watch, `LateCalls`, which asks every 40 ms who leads. Each used to have its own timer of 150.

In 600 simulated pauses the median wait for a write is 0.78 s and the longest 0.80. It [was 1.21 and 1.41](restart-and-failover.md). The price is that a leader's pause of
0.5 to 0.75 s now causes an election. We did not shorten the heartbeat, since roll calls and recovery count in it too.

Two tests of comparisons then failed. A leader that finds its own replica to differ steps down, and its successor compared again and answered
"equal". Whether a caller heard of the difference depended on timing. The finder now tells the other voters.

## The client

A node that is cut off lacks new positions for 0.8 s before it notices. A lookup that it gave up went back to it, in a shared request that waits half a second
for its slowest part. By then a busy tenant had moved on, so the answer was too old to give, and was asked for again in the same slow way. The two largest tenants had most of the slow lookups.
Now another replica is asked first, a repeat starts in the quick lane, and a waiting lookup goes on sending quick copies.

## Restarts

A new leader halved a shard's writes for a node that was replaying its log, and they waited 2.7 s. `Pacer` counted no progress through entries from before the election, so a fast
voter could seem slow. `PacerTest` shows that fault. The rolling restart was not run again after the fix.

We expected handovers to be slow, and planned probation for a node that has just started. But handovers took 40 to 60 ms. The waits come afterwards: the new leader's loop and compiler
are both saturated for about five seconds. We take that for the drafting of epochs, which no follower of three runs, though we did not profile it. Probation would not warm that code, so we did not build it.
Rehearsing epochs on a scratch tenant before a node is ready might.
