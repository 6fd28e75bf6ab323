# What checkpoints cost, and what holds the loop

## Problem

In 0.4.0 checkpoints took 2 to 6 µs an event while they ran, and a fifth of the loop, which doubled a busy node's waits.
Nothing showed which task had held the loop. Unless stated, figures are from a virtual machine with more work than cores.

## The scan

One thread scanned 3 million records (700,000 for profiles) in a quarter of the key range. Nanoseconds of CPU a record, three runs:

| Table | 0.4.0 | A segment listed once, a page read once | Then straight from the cells |
|---|---|---|---|
| Lookup entries | 407, 387, 314 | 44, 44, 44 | Unchanged |
| Index | 41, 42, 42 | 37, 36, 37 | Unchanged |
| Profiles of 200 bytes | 378, 360, 399 | 198, 214, 268 | 0.84 and 0.70 of that, in two simultaneous pairs |
| IDs | 235, 221, 217 | 137, 124, 116 | 0.50 and 0.74 of that |

`SlotWalk` keeps its list between steps. That is safe because any key written since the scan began has been copied already, and is
skipped. A page split is no write, so it drops the list.

Loading only the half cache line that an ID record fills gained nothing. Two lines did. We guess that the JDK's copy reads past the end.

## How often, and how fast

The log's limit was 2 GiB whatever the state. By arithmetic, for 700,000 events a second and 100 million identifiers on six nodes:
a node logs about 37 MB a second and holds about 4.2 GB, whose checkpoint takes about 8 seconds of CPU by the table above.

| | Each shard is written every | Share of a core | Disk, beside the log's 37 MB/s | µs an event |
|---|---|---|---|---|
| A limit of 2 GiB | 58 s | 14% | 72 MB/s | 1.2 |
| Twice the state; due at 1 to 1.5 times the state | 150 s | 5% | 28 MB/s | 0.45 |

That size has not been run. On small tables, profiles gave 0.4 to 0.5 µs, and 0.1 more for writes that ask whether a scan has copied
their record. The aim was 0.35. The price is a longer log to replay after a crash, and disk space. A disk with less than about six
times the state free gets a shorter log, and so the old cost. Checkpoints that write only what changed would keep erased bytes.

A fixed twentieth of the loop kept scans open for so long that those questions cost 0.56 µs an event in one profile. So a calm
loop gives a fifth, a busy one a twentieth, and a full log takes up to a half. The share's effect on waits was not timed alone.

## Holds

The loop now times every task. A weak reference that any young collection clears tells a pause from a slow task.
In its first run, with 600 tenants a shard, opening a checkpoint took 25 ms on average and 36 at most, largely for the tenants' top
lists. Opening each tenant on its first write would only have moved that into the next mixed batch. So the shard's entries
wait while ten idle tenants are opened in each task. Twenty simulator seeds did not notice when that wait was taken out, since an
opening there lasts microseconds. So the replication tests' state machine now opens in 100 steps, and refuses entries meanwhile.

Steps of copying passed 1 ms 15 times in that run of two minutes, and took 7 ms at most. Heartbeats to the control group and the planner's rounds
still take about 5 ms with 2,400 tenants. The timer counts waiting for a core too.

Turns went from 1 to 0.2 ms. Writes to peers and timers without a delay still wait for an empty queue, for up to 1 ms, because
a beat relies on them to gather what its steps began.

## The log, the scrub and copies

A synced append costs about 200 µs of CPU whatever its form. Ranges of four runs, with and without a buffer in huge pages:

| Append | Zeros ahead, as built | Extending | After `fallocate` | `O_DSYNC` | Over old data |
|---|---|---|---|---|---|
| 32 KiB | 153-232 | 178-294 | 148-218 | 156-275 | 144-214 |
| 300 KiB | 253-385 | 245-315 | 271-338 | 319-366 | 223-298 |

So only fewer syncs help. A busy node syncs once a beat, and a longer beat would lengthen each of an epoch's hops. We left it.
At 170,000 events a second on three nodes the log costs 0.85 µs with its wake-ups, Raft 0.4, and sockets 1.5, some lookups' included.
The aims were 0.35, 0.15 and 0.65.

| Change | Gain |
|---|---|
| The scrub reads 1 MiB a second in one piece, and no longer reads the table of mounts each time | 0.14 to 0.03 µs an event, at about 120,000 a second |
| Entries and calls go straight into the socket's buffer | Three copies of an event fewer. Not timed alone |
| The boot clock reuses its buffer | Over 100 bytes of garbage an event |
| The next turn is no timer | Its work in the timers' heap was 0.09 µs an event. Not timed afterwards |

A follower still copies an entry from its message, which is 190 bytes of garbage an event and 0.02 µs.

## The schedule chosen, as of 0.5.0

Checkpoints are written one at a time per node, in steps of a quarter of a millisecond that take a fifth of a calm protocol
thread, and a twentieth of one that is half busy. A checkpoint takes more, up to a half, only as far as it must to end before the log is full and within half of its interval. It takes at least 15% while another replica is waiting.
A checkpoint begins by noting the state of ten tenants a step, while that shard's new entries wait. Other threads read and write the files, and read old entries back. A replica is checkpointed when any of these holds:

- Its own log since the last checkpoint passes that checkpoint's size and 128 MiB on the leader, 1.5 times the size and 256 MiB on
  one follower, and twice the size and 384 MiB on the other. So a shard's replicas do not write together. Above 2 GiB, the geometric mean of that and 2 GiB counts, which shortens a large shard's restart. Each entry counts
  1 KiB extra, and events that are slow to replay, as in a backfill, count by their work instead of their size.
- It passes an eighth of that size and 32 MiB, and the group has been idle for 3 to 5 seconds.
- The shared log that it keeps from being deleted passes 256 MiB and 16 times the sum of its checkpoint and its own
  log, or passes two thirds of the log's limit. So quiet groups let go too.

The log's limit is twice the size of the node's checkpoints, as far as that leaves room for one and a half times the largest, and at least 2 GiB.
It is never over a third of the free space plus the log. A node's loops have a log each, and share the free space by the size of their checkpoints. A stalled shard's uncommitted entries fit in no checkpoint, so at the limit they are written again at
the end of the log. Operations says what to plan for.

A replica that is behind the leader's log fetches a checkpoint, at up to 128 MiB/s for each loop. A new replica gets a new one, which is sent while it is written.
It then loads that with what its loop can spare, and at least 15%. The voters keep the entries that follow it, up to the log's limit. If more than that is written during a fetch, the replica fetches again.

A voter that is over 8 seconds behind, and applies entries about as fast as they come, would never catch up. After 10 seconds of that its leader halves the shard's
rate of writes for up to 30 seconds at a time, by delaying each for at most half a second. It does not wait for a voter with under two thirds of that rate.
Once that one has gained nothing for a minute, its replica moves to another node, if there is one. If no follower keeps up, the leader
goes down to half of the best one's rate, with up to 2 seconds for a write, since the shard would otherwise stop with it.
