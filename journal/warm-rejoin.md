# A node that rejoins a busy cluster warms up first

## Problem

A restarted node should serve at full speed without an option. There were three warm-ups: the AOT cache, the traffic that
`train` records for it, and `--warm-up`, which ran a scratch cluster with other traffic before the node joined. That was
off by default, since a shard has only two replicas meanwhile, which is wrong after a crash.

## The design

The node joins at once, and votes and stores. `WarmUpGate` keeps it `recovering`, which already withholds leaderships and
routes, for as long as all of these hold:

- Its replicas apply over 4 MiB a second, which is about 35,000 events. Tests, demos and calm clusters start as before.
- It leads nothing, and every node that shares a shard with it is up. So a second failure, or a start of all nodes, opens the gate.
- Its tables leave 1 GiB, and it has been held for under two minutes.

Once the load has outlasted its catching up by two seconds, it runs the scratch cluster beside itself, with that cluster's log muted.
`Practice` is the one definition of the traffic, for this and for `train`. No message or format changes.

## Results

Three nodes of two cores took 120,000 events a second on a crowded Xeon. One node was restarted four times, without and with the warm-up in turn.
A calm second's slowest write took about 150 ms.

| | `--warm-up 0` | Default |
|---|---|---|
| Seconds until it is up | 26, 38 | 64, 70 |
| Slowest write as it takes over, ms | 1,347, 1,600 | 405, 559 |
| Lookup p99 in the worst second then, ms | 178, 217 | 29, 48 |
| Slowest write through the other nodes while it practises, ms | | 262, 276 |
| Slowest write sent to the node itself, in its first seconds, ms | 1,931, 1,874 | 1,565, 1,493 |

A repeat on 32 EPYC cores is void. The host withheld 530 CPU-seconds, both clusters without a warm-up fell over 10 seconds behind, and both with one passed the script's time limit.
Another local series was spoilt by our own second cluster on the driver's cores. Its one undisturbed restart, with the warm-up, had 510 ms.

**The aim of 250 ms is still missed.** The compiler works for another 6 or 7 seconds after the takeover, against 8 or 9 without a warm-up. We take that for
branches that made-up traffic does not reach. What the warm-up saves is probably the loading of classes and the interpreting.

The last row is `bench`'s, which sends to any node that answers. The clients follow the routes, and a balancer follows `/readyz`.
Refusing such writes would help callers that retry elsewhere, and shut out for a minute those that know one node. We did not.

## Options that lost

| Option | Slowest write at the takeover, ms, in single runs | Why it lost |
|---|---|---|
| Nothing | 1,320, 781 | |
| The AOT cache alone, with ZGC | 904 | |
| The cache, and a hold of 25 seconds for its eager compiling, with ZGC | 1,619; and 1,388 and 1,747 without uncommon traps | It did not compile the leader's code. ZGC's cache has no linked lambdas, which may be why |
| The same with the serial collector | 587 | About as good as the choice, and no longer than catching up. But a checkout, another JDK and a node with ZGC get nothing |
| The scratch cluster beside the node from its start | 434 | It competed with catching up. The node needed 77 seconds, and writes sent to it took 4 |

So the cache stays, for the start itself. Running the scratch cluster at a low priority was not tried, since a thread without a core delays every safepoint.

## The compiler's options

Four clusters ran side by side on 32 EPYC cores, at 140,000 events a second each. **These are single runs.** A second run of the first table is void, since the host withheld 1,200 CPU-seconds.

After 63 seconds one node was paused for 1.5. *No traps* is `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, with which the compiler keeps the branches that it has never seen taken.

| | µs an event, without the compiler | Compiling after the pause, CPU-seconds on three nodes | Slowest write then, ms |
|---|---|---|---|
| As shipped | 16.2 | 14.5 | 2,160 |
| No traps | 18.2 | 5.9 | 1,766 |
| No traps, with the cache | 18.8 | 4.7 | 2,424 |

It saves three fifths of the recompiling after a first hiccup, for 12% of all CPU ever after. We left it out, so **that recompiling remains.**

We had guessed that a flood starves the compiler. These are the thousands of events a second that a new cluster saved of full batches, sent as fast as it took them. The driver starts within the first column.

| Seconds | 0 to 10 | To 20 | To 30 | To 40 | To 50 | To 60 |
|---|---|---|---|---|---|---|
| As shipped | 9 | 109 | 283 | 370 | 413 | 424 |
| Compilers six steps of `nice` ahead | 9 | 104 | 268 | 364 | 420 | 413 |
| A second optimising thread | 8 | 93 | 243 | 363 | 424 | 416 |
| The cache | 8 | 84 | 284 | 383 | 416 | 403 |

The guess was wrong here: the two compilers already had most of a core on each node, and more gained nothing. A node needs 30 to 35 CPU-seconds of compiling, and JDK 25's cache holds no code.
Nodes of one core were not tried. A cluster that starts all at once under load still gets no warm-up, since none of its nodes can be spared.

## Tests

`WarmUpNeedTest` has the rule, and `NodeHealthTest` the hold. `ScratchWarmUpTest` runs each kind of traffic. No test starts a real node under enough load to close the gate. The runs above did, and found
that its first version compared loops' IDs with nodes', and so never warmed up. The promise check's surges run with `--warm-up 0`, since each lasts until its node is back.
