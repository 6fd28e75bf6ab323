# Large shards: checkpoints, restarts and rebuilds

## Problem

On large machines a tenant of 300 million identifiers can stay whole, on one shard. It must not be rewritten every few minutes, or take many
minutes to restart or rebuild. The largest tenant that we plan for takes 225,000 events a second, which is 12 MB of log a second.

## What it costs

`LargeShardBenchmark` ran one replica with no node around it, once at full size, on a virtual machine with more work than cores. Times are its thread's CPU.

| | 10 million identifiers, two runs | 300 million | For a byte |
|---|---|---|---|
| Tables; checkpoint | 0.80; 0.61 GB | 24.5; 18.7 GB | |
| Growing it | 10.0, 9.3 s | 296 s | |
| Writing a checkpoint | 1.2, 1.2 s | 32 s | 1.7 ns |
| Loading it | 3.8, 1.7 s | 63 s | 3.4 ns, about half of it page faults |
| Replaying an event, scattered over all people | 1.2, 1.4 µs | 1.4 µs | 26 ns |
| The same in visits of ten events | 0.8 µs, one run | Not run | 15 ns |
| A digest of all, from 1/32 of the keys | 5 to 6 s | 122 to 132 s | |

Nothing overflowed, the cost of an identifier did not rise, and the digests before and after the load were equal. While it grew, 1.3% of the batches of 500
identifiers took over 2 ms, and the longest 197 ms, as at 10 million. We take those for page faults, which a node has another thread do. That was not checked.

Three real nodes with 30 million identifiers, on 8 cores and idle, served again 11 seconds after a stop, compared their replicas in 28 seconds, and rebuilt one in 53:
6 to decide, 14 to write a checkpoint, 27 to copy it, and 6 to load it. During their backfill, on crowded cores, a checkpoint went at 10 to 20 MB a second, and one was open most of the time.

## Roofline

| For 18.7 GB | Limit | Seconds |
|---|---|---|
| Write | This disk's 530 MB/s; the loop | 35; 32 |
| Read and load | 2.5 GB/s; the loop | 7; 63 |
| Copy | 1 Gbit/s; 10 Gbit/s | 150; 15 |
| Replay a log of the same size | The loop | 280 to 490 |

We had guessed that the format was the limit. It is as fast as the disk. A restart is mostly replay, and a rebuild mostly network.

## What broke at that size, by reading the code

- With a disk under four times the checkpoint, the log's limit fell to 2 GiB, so the shard would be rewritten without a pause. The draft itself lowered the limit further.
- Followers replayed up to twice the checkpoint's size. At a twentieth of the loop a checkpoint took 640 seconds, which adds to that.
- A new replica always needs a new checkpoint. It waited behind any other at a twentieth of the loop, and its own then took half of the leader's loop.
- Only the sender kept the log that followed a copy, so a change of leader could waste the copy. So could a third replica that was too far behind, or any silence of 3 seconds.
- One checkpoint freed hundreds of segments in one task.
- Loading took whatever it could of a loop that served other shards.

The planner's time for a move, 4 MiB a second, is ample.

## Options

Only the last was built. The others' figures are arithmetic.

| Design | Gains | Why not |
|---|---|---|
| Tables as raw blocks, off the loop | 32 s of the loop for each checkpoint, and about 30 s of a restart | A third more to write and copy. It needs copy-on-write pages, relocated addresses and wiped free cells. Replay stays |
| Changed pages only | Nothing | Keys are hashed, so a minute dirties nearly every page |
| Changed records only | With visits, about a third of the disk's writes and a restart near 2 minutes | Scattered events would write more than today. It needs tracking on every write, chains of files, and a full one for each purge. It is the next step if restarts must be shorter |
| The same format, on a better schedule | Below | Chosen. Old checkpoints, purges and the scrub stay as they are |

## What was built

- **The log grows with the root of the size** above 2 GiB, which balances writing against replay.
- **A checkpoint keeps to a schedule,** and takes only the share that ends it before the log is full and within half of its interval. It used to idle, and then take half of the loop.
- **A draft is sent while it is written,** with one frame on the wire while the last goes to disk, at up to 128 MiB/s in place of 64. The closing frame is sent only once the source has published the file.
- **Awaited checkpoints and loads take what the loop can spare,** and at least 15%.
- **The log's limit leaves room for one and a half times the largest checkpoint,** and drafts count as free. Loops share the disk by the size of their state. Equal parts came first, but one loop may hold most of a node.
- **Every voter keeps the log for a learner,** a long copy waits up to 10 seconds, and segments go 256 MiB at a time.

At first the fetcher found a draft only at its next heartbeat, and 30 simulator seeds took that path once. Now the source offers it.

## Gains

`experiments/rebuild/run 4000000 225000`: 20 million identifiers on four nodes of two cores, old and new in turn on an otherwise idle machine. Every answer was right.

| | Before | After |
|---|---|---|
| Seconds from the death until all is rebuilt, 3 of them waiting | 55, 49, 51 | 39, 26, 28 |
| Ack p99, ms | 702, 368, 362 | 702, 370, 370 |
| Lookup p99, ms | 443, 195, 25 | 10,603, 21, 142 |
| The driver's own lateness, p99, ms | 433, 62, 20 | 9,806, 6, 6 |
| Seconds to serve after all nodes are killed | 28, 12, 18 | 14, 21, 19 |

The host withheld CPU in the first three of the six runs. **The waits were not kept.** The ack's p99 fits the driver, which goes on sending a quarter of its writes to the dead node, and pauses
for 50, 100 and 200 ms. The lookups' is not explained. The streaming, the higher rate and the paces were not timed apart, and this size is too small for the root to act.

With no fault, one run of 80 seconds on 10 million identifiers took in a checkpoint on each of three nodes. They lasted 18 to 19 seconds. The ack's p99 was 154 ms. The lookups' was 291,
on a shared machine and with a driver 92 ms late. It has no counterpart on the old code.

Extrapolated to 300 million identifiers at 225,000 events a second, with enough disk:

| | Before | After |
|---|---|---|
| A checkpoint begins every | 25 to 50 minutes | 9 to 12 minutes, and takes about 12% of the loop for half of that |
| One replica's restart, on average, with visits; with scattered events | 6 to 9; 9 to 13 minutes | 3 to 3.5; 4 to 5 minutes |
| A rebuild, after `--rebuild-after`: idle; on busy loops | 7 minutes; 10 to 22 | 3.5 minutes; 7 to 16 |

The worst restart replays half as much again, and the events of that time come on top. Two replicas serve meanwhile. A rebuild on busy loops is mostly the load, at 15 to 30% of the loop,
and the replay after it. Loading while the copy arrives would hide 3 minutes of that, and is not built. `idgraph compare` would take about 5 minutes.

## Tests

`LargeGroupTest` has the new cases. With the streaming, the learner's log, the root, the patience and the disk's shares taken out together, the test of each failed.
`CheckpointPaceTest` now gives the pace a hurry in place of the log's fullness, with the same shares, and tests the schedule.
