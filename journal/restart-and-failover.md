# Restarts, failovers and the loop

## Restarting three nodes

Three nodes with 21 million identifiers, killed as their backfill ended, served again after 25 s. The aim was 10. In a profile, 85% of
the loop ran the rules over the log and 10% loaded 900 MB of checkpoints. Starting the JVM and reading the log took 3.5 s.

| Option | Verdict |
|---|---|
| Checkpoint until only 2 s of log is left | Writing this state costs several seconds, so a backfill would spend over half its time on it |
| Replay shards on several threads | They share one pool of pages and one scheduler, and a node has two cores. Not built |
| Let each node load first the shards that it led | Built. One loaded replica is enough to serve, since the others vote and store without a state |
| A leader checkpoints at half its checkpoint's size, followers at once and one and a half times; all used to wait for twice | Built. Only the leader's replay delays a restart, and the three no longer write together. By arithmetic it writes 1.3 times as much for small shards and 2.4 times for large ones |
| Checkpoint a group that has gone idle | Built. The time is free |

On 6 cores of an otherwise idle AMD EPYC machine, three alternating runs each, until every tenant answered:

| | Median | Range |
|---|---|---|
| 0.2.0, killed as the backfill ends | 25.2 s | 23.4 to 28.3 |
| Now, the same | 16.3 s | 14.5 to 17.7 |
| Now, killed after 40 idle seconds | 7.7 s | 6.2 to 8.6 |

So the aim is met only at rest. We had expected a third of the time. But there were four shards of unequal size, and the largest
sets the time alone. And in a backfill at full speed the checkpoints, limited to a fifth of the loop, fall behind their own
thresholds. They were 11% of the loop's time. The same runs' backfill was 28% slower than 0.2.0's, with other changes to the rules in
between; the parts were not measured apart. A later profile showed checkpoints taking 10% of the restart too, so they now wait for
the loading. That was not timed. Much less needs checkpoints that write only what changed.

## A leader that falls silent

Simulated, from the pause of a home's leader until a write through another node is acknowledged:

| | Median | Longest | Over 1.5 s |
|---|---|---|---|
| Before | 1.33 s | 1.64 s | 66 of 600 |
| Callers ask who leads every 100 ms after the first 400 | 1.18 s | 2.02 s | 32 of 2,000 |
| Every 150 ms from the start, and of two equal voters whose trial votes cross, the first by name goes on | 1.21 s | 1.41 s | 0 of 2,000 |

We left the second of silence alone. A shorter one would turn more pauses into elections.

## A slow disk

A leader hands over when its syncs have taken three times as long as a follower's, plus 5 ms, for a second. We first timed a sync up to its
callback on the loop, thinking that this would catch slow machines too. On busy machines with fast disks, it made groups change hands
every few seconds.

## What holds the loop

We timed each task of the loop by its CPU time, during a backfill on a crowded machine. A checkpoint's steps averaged 1 ms, and a quarter
took over 1.5 ms, since one step of a scan copied 4,096 records. Steps are now 512 records and half a millisecond: they average
0.66 ms, and 91 of 18,331 took over 1.5 ms. A few took 10 ms, and a few steps of applying 20 ms; we did not find out why. Checkpoint frames, old
entries and blocks of history are read or written on other threads. A replica that is far behind takes the next megabyte of its log only
when the last has run; before, it filled the node's backlog, and each further entry then ran in one piece.

Creating, renaming and deleting files still happen on the loop, as do reads of the history's scratch file.

## The figures of 0.3.0

Three nodes share 6 cores of an AMD EPYC machine, and hold the 21 million identifiers of
`bench --traffic backfill --by-person --people 4200000`. After `kill -9` of all three and `./idgraph up`, every tenant answers in
7.7 seconds (6.2 to 8.6) if they had been idle, and in 16 (14.5 to 17.7) if killed the moment that the backfill ended.

`./idgraph faults --failover` finds the peak rate through all nodes, sends 70% of it through two, and kills or pauses
the third, which leads the largest tenant. It reports the longest wait of any write, and the latency of `at_least`
lookups from one second before the fault to five after. One run, with everything on 8 cores of a 32-core AMD EPYC at a load
of about 17:

| Fault | Shards | Peak events a second | Longest write | `at_least` p99 |
|---|---|---|---|---|
| Kill | 1 | 510,000 | 0.2 s | 28 ms |
| Pause | 1 | 465,000 | 1.2 s | 7 ms |
| Kill | 4 | 283,000 | 0.3 s | 14 ms |
| Pause | 4 | 251,000 | 1.3 s | 11 ms |
