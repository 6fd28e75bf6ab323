# Simulation

**Problem.** Real processes meet a few hundred faults an hour and never the same way twice. The cases that lose data
need three or four things to go wrong within milliseconds.

**Choice.** All protocol code sees the world through `Loop`, `Network` and `Disk`, and one seeded thread plays all
three. Each seed draws its own subset of faults and its own buffer sizes. Bugs are planted as text edits compiled on the
side; switches in the product were ruled out, and lying disks alone cannot express a mistake in the epoch protocol.

## What it found in the system

| finding | how often | outcome |
|---|---|---|
| An old snapshot of an idle disk went unnoticed, because its mark rose only with writes. Acknowledged events were lost | 1 of 2,000 seeds | The mark now rises every heartbeat |
| A replica move left two voters for 500 ms. If one died for good then, the group was stuck | at least 3 of 2,000 | Promotion follows removal at once. That left a window of about two commits, [closed later](forgetful-disks.md#a-machine-lost-during-a-move) |
| Lost replies left export pins behind, and the tenant got 429 for exports for two minutes | 4 of 2,000 failed to export; two traced to this | At the limit, a pin idle for 10 seconds makes room |
| A refused export kept the pins that it had already taken, so retrying kept the lock-out going | 1 of 20,000 | A failed export closes them |
| The network repeated a write. One copy was answered 429, "nothing was saved", and the other was saved | 2 of 3,000 | A node drops a request that it has just seen |
| The same, with a restart of the receiver between the copies | 2 of 20,000 | Not fixed: TCP cannot do it. `Network` now promises that one process gets all copies, and the simulated one obeys |
| A retried read joined a shared view and overran 8 seconds | 1 of 20,000 | Only a first try shares |
| A new shard with one dead founder and one once-restored founder never opened, and nothing replaced it | 1 of 20,000 | It is replaced when the founder counts as gone |
| A founder that was cut off, and then marked for a move, never founded its replica. One wiped disk then left the shard shut | 1 of 20,000 | A node founds every group that still lists it |
| A deposed leader kept a freshness bound at an entry that was later cut off, and in an idle group refused `at_least` reads for ever | 1 seed in three sweeps | A newer bound replaces higher older ones |
| On a slow disk a fetched checkpoint became durable before the group's first log record. After a power loss that looked like a lost disk, and one real loss then stopped the shard | 1 of 20,000 | A sound log with no record of a group discards its checkpoint |
| After three disk losses on its leader's node, a follower never caught up | 1 of 5,000 | Cause not found. Replication changed just afterwards, and it has not come back, though every run now checks each replica's lag |

## What was wrong with the simulator

- It counted a group that answered nowhere as healthy, and so took a second disk from it. Several "stuck" seeds were this.
- A client went on pulling an export from a process that had been replaced, and blamed the new one for not answering.
- A lost message was never reported, so one loss stalled a tenant for 7 seconds and the run tested little else. Most
  seeds now tell both ends that the connection broke, as TCP would.
- A planted bug that drops a half-run batch from a checkpoint survived 3,000 seeds: tasks took 5 µs, so no checkpoint
  ever met a batch. With a slow-CPU fault and a checkpoint at nearly every heartbeat, seed 190 caught it.
- One planted bug was never caught, in 1,500 seeds: applying the newest write set twice in a row. Puts are idempotent and
  a doubled index entry changes no answer, so it probably only leaks memory, which no check here measures. It was
  replaced by applying an older write set, which seed 20 caught.
- Acknowledging before fsync had only ever been caught as a stall. After the changes to recovery it passed 3,000 seeds. A
  blackout in which only one disk has been syncing, and that node returns last, shows it as a lost write at seed 97.

## Sweeps

| Commit | Seeds | Failures |
|---|---|---|
| `f677c2b` | 20,000: 152 simulated hours, 422,532 faults, 18.4 million events, 6.9 million reads and 8,811 purges | One: a purge waited for a stalled shard on the same node |
| `900d442c` | 20,160 | Three disks were put back from the middle of a scrub, and one [write set livelocked](overlapping-epochs.md#an-early-write-set-must-stay-out-of-the-log) |
| `a743a35f` | 20,000 | None |

Scrubbing whenever a replica starts unproven should close the case of the disks, at a scrub for each reboot. It is untried.
