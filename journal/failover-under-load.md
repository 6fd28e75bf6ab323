# Failover under load

The aims, at 70% of the highest rate, are a lookup p99 of 25 ms and no write over 1.5 s while a leader fails, and 100 ms added by a rolling restart.
[Failures](failover-under-load.md#every-run) has the method and the figures after these changes. One run before them, whose driver was 165 ms late at p99, gave:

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

## Every run

### Method

Three nodes of two cores take 130,000 events and 17,300 lookups a second of field traffic. They are processes of one
busy machine, with one disk, the serial collector, no TLS and no AOT cache. One driver has two more cores. Except in the rolling restart, it shares them with a relay
that carries the nodes' messages and makes the partitions. It was 6 to 13 ms late at p99, which the lookups' waits include.
Lookups carry `at_least` and go through the Java client. Writes go to a random node. No answer was wrong, and no lookup or event was given up.

```sh
./idgraph bench --url URLS --people 200000 --seconds 0
./idgraph bench --url URLS --people 200000 --round 1 --rate 130000 --warm-up 30 --seconds 62 --java-client --waits waits.csv
```

The CSV has a line for each lookup and each attempt to write. The tables are of those that began in the 10 seconds after a
fault. They leave out writes sent to the failed node itself: a paused one holds them until it resumes, and one that is cut off answers 503.

### A leader's machine fails

Each cell has two runs. Pauses and partitions last four seconds, so the figures include the node's return.

| | Lookups' p99, ms | Slowest lookup | Slowest write |
|---|---|---|---|
| *Aim* | *25* | | *1,500* |
| Paused, while writes already took 0.5 to 2 seconds | **104**, **68** | 968, 2,284 | **3,245**, **2,134** |
| Cut off from its peers | **31**, 18 | 600, 481 | **2,019**, 1,174 |
| Another cut off | 16, **68** | 768, 1,098 | 1,064, **1,864** |
| Another paused | 15, **156** | 633, 838 | 973, **1,739** |
| Killed, and started three seconds later | 24, 15 | 152, 90 | 302, 350 |

A silent leader is replaced after 0.64 to 0.82 seconds, and one whose process has ended after 0.15. The slowest write is that, and then the backlog,
which the new leader runs partly in code that it has yet to compile. A spread tenant's lookup waits for the election if an undelivered epoch may affect its identifier.

In one later run with the AOT cache and more cores for the driver, a pause, a partition and another pause gave lookups a p99 of **26**, **48** and 24 ms. The slowest writes took 1,025, 1,280 and 1,402 ms.

The slow writes before the first fault came about 30 seconds into every run, with the nodes' cores mostly idle. The shared disk is the likely cause, but that was not shown.
