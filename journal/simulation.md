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

## Results and planted bugs, as of 0.5.0

### Results

At commit `36eb613c`, `./idgraph simulate seeds 20000 --from 9000000 --counts` took 18 minutes on a shared 32-core x86-64 machine, in ten pieces.
No promise was broken. Two seeds failed by [one logged error](bugs/deposed-leader-searches-for-repairs.md), and pass with its fix. `--drills seeds 1000 --from 9100000` passed.

| The 20,000 seeds | |
|---|---|
| Simulated time | 151 hours |
| Faults | 378,988 |
| Events acknowledged | 17,489,521 |
| Writes left in doubt | 1,086,325 |
| Reads checked | 5,840,268 |

A change to the code deals new runs.

### Planted bugs

Each file in `simulator/planted-bugs` is a small edit of one real source file. It is compiled into a temporary directory
and run in a JVM of its own, so the product has no switches for bugs. A catch counts only if the same seed passes
without the bug.

| Bug | Caught as |
|---|---|
| Acknowledging before fsync | Two events acknowledged at one position |
| A forgetful disk votes on a bare majority | An acknowledged position beyond the end of the log |
| A running leader vouches for a rebooted replica | A tenant set aside, since its shards disagree |
| The note of a run that was still unproven proves the next | An acknowledged position beyond the end of the log |
| A rebooted replica votes after two seconds, without catching up | An acknowledged position beyond the end of the log |
| A parting word is used twice | A stale default read |
| A leader answers reads without a majority | A stale default read |
| A cut-off replica keeps answering, or gives its publications as fresh | A read that is over 10 seconds behind |
| A home publishes in the middle of an epoch | A published position that its epoch does not cover |
| A new leader does not resend the last epochs | No progress after healing |
| An epoch runs as it was drafted, though others ran since | Results that differ from the model's |
| An early draft passes for a fresh one | An internal error |
| The leader only says that it has caught a draft up | The same |
| A write set uses the place that a record has left | The same |
| Requests in one epoch all get the first one's outcomes | Two events acknowledged at one position |
| Writes that wait for a tick are never due | No progress after healing |
| A lookup entry is replaced only in part | A read that shows no prefix of the log |
| A lookup, default or with `at_least`, passes an epoch that affects it | A read that shows no prefix of the log |
| A slice applies a late write set, or its latest twice | No progress after healing |
| A read does not wait for its slice | A known identifier reported as unknown |
| A former owner of a range answers for it | A known identifier reported as unknown |
| A lookup mixes positions | A read that shows no prefix of the log |
| A checkpoint forgets a half-run batch | Replicas with different logs |
| A hint is believed, leads to a freed cell, or raises no marks | A broken promise, or an internal error |
| A mixed batch gives its results out of order | A valid write that is refused |
| Parts that ran together are given the same positions | A broken promise |
| Replicas run a second copy of a request | An event logged more often than it was sent |
| A slice takes a published position without its epoch, or believes `at_least` | A read that shows no prefix of the log |
| `as_of` leaves out a copy's version, or is that of a batch's newest part | The same |
| A former owner, an unfilled lookup table or a wrong pointer gives an answer | The same |
| Only moved members get new copies, a large profile keeps its copies, or fingerprints are short | The same |
| `as_of` leaves out `at_least` or the proof's position, or a lookup needs no proof | A read that is too far behind |
| A stamp outlives a write, or a window shows half a write set | A read that shows no prefix of the log |
| An overwritten lookup entry is shown too late, or not at all | The same |
| A window never goes stale | A read that is over 10 seconds behind |
| A default lookup uses an earlier round, or an unproven leader | A stale default read |
| A power loss brings no leap, or two restores leap alike | A position given to two people, in a drill |
| A floor or a sweep ignores when an identifier was seen, or an erasure overlaps another epoch | Results that differ from the model's |
| A purge leaves the history's blocks as they are | A purged value in a file |
| A restore applies no floors | An erased person in a restored tenant |
| A history that was reopened without its replicas goes on | Two leaders, in a drill |
| A leftover replica ignores its peers' hints | No progress, in a drill |
| The census trusts every slice | No progress, in a drill, since the slice still refuses its home |
| A restore skips the archive's revocations | A revoked key that works, in a drill |
| A restore skips the archive's deletions | A deleted tenant that is listed, in a drill |
| A tenant that is set aside is freed | Records gone unasked, in a drill |

To add one, write a file with a description, the source's path, and the text to replace (`-`) and its replacement (`+`). Only that
source is compiled again, so changing a constant that others use plants nothing. A name that starts with `drill-` is hunted with drills.
