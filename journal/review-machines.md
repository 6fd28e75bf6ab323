# Several loops, large shards and many tenants on real nodes

Model-labelled, by a tester who did not write the code.

## Method

Three to five processes ran two to four loops each, on one crowded machine, without TLS. For each of up to ten tenants, whole and spread, a sender wrote links and unlinks through random
nodes, read each batch back, and kept what was acknowledged. After each step an export had to equal a model of that record, or of a prefix where the step allows a loss.
In the drills of disks and recovery, a revoked key was tried on new connections throughout. No run had a wrong answer, a loss that its step did not allow, or a shard listed twice on one node.

| Tried | Outcome |
|---|---|
| 0.4.0 is killed under load, and starts with 3, 2 and 4 loops | Nothing lost |
| One loop's folder is missing, old or damaged; only the folders are left; an old disk; an empty one with fewer loops; more loops | Each healed |
| Two loops' folders are swapped | The node exits, and says whose data it found |
| Growth, `decommission`, the same ID again with one loop, `--dead` | As the manual says |
| [Recovery](../docs/recovery.md) 1 to 6 | Exact prefixes, but [`restore` failed on most loops](bugs/restore-on-a-later-loop.md) |
| Marked copies that lack loops' folders | The restore waits for a node that is running, and `--gone` gives up only the missing part. Nothing said so. `mark-restored` and the manual now do |
| Two histories, keeping each side once | Both sides list the choice. The newer side held no replica of the old shards, so keeping it lost their tenants. The manual now warns of that |
| 12.5 million identifiers, 6.7 of them on one shard; the target of a copy is killed, and then a source | Rebuilt, and no draft is left. [`compare` failed](bugs/comparison-incomplete-after-handover.md) twice in four |
| A disk fills while three loops write checkpoints for a purge, and the node restarts on it | The others serve. With room it recovers, and the erased value, which was in all nine loops' logs, is in no file |
| A node runs a fiftieth of the time for 40 seconds, and another then dies | Nothing lost. That is too short to have it replaced |
| A key is revoked while a node is 15,000 tenants behind, once paused and once stopped | Every answer after its return was 401 |
| 30,000 tenants on six to eight shards: 300 expire, 300 erase, ten spread, a seventh block the same device, and a node is drained | Every tenant's lookups were right |
| The same with an archive | Snapshots took 41 and 103 seconds, and `backup verify` 66 and 89. A token restore [hung](bugs/restore-waits-for-large-directory.md), and now takes 26. `restore --all` [missed a tenant](bugs/restored-tenants-draw-one-id.md) |

With that archive, `SURVEY_LOGS` held a loop for up to 87 ms, waits for a core included. The segments that a benchmark had found missing were [another process's doing](bugs/old-process-in-emptied-directory.md).

`idgraph faults` passed `kill`, `kill-all`, `old-disk`, `empty-disk-meets-laggard` and `grow`. Not tried: its other faults, the console, and the alert rules under Prometheus.

## What idle tenants share

I read the uses of the shared tables in `Store`, the empty sets of `Blocklist` and `RecordTable`, and the shared buffers of `Upload` and `SliceReplica`. Every write first makes the tenant's own.
`Store.clear` and `Blocklist.forgetSuspects` do reach shared objects, but only empty what is empty. I found no leak. No type enforces this.

## Changed tests

| Test | Verdict |
|---|---|
| `ForkTest` | Stricter: 20 seeds and both choices |
| `RoomTest`, the zone | It follows the new rule, and checks zones at every step. Its bound on the fullest node is gone, since that node may now fill |
| `andWhileTheyComeTwiceAsFast` | It was expected to fail. Its successors demand catching up where no other follower is left, and otherwise only that the laggard is named. So three nodes with none to spare keep their laggard |
| `CheckpointPaceTest` | As strict: the same shares, and the mapping from fullness is tested apart |
| `PacerTest`, `LateAnswersTest` | A new argument and a new name. The assertions are the same |
| `WriteCallTest` | The same bounds for half as many ticks |
| `RowsTest` | Two more cases. The checkpoint's case now has a plain and a joined entry |
| `MemorySharesTest` | Four cases that were expected to fail demanded that a block fits. They now demand that it is refused whole, within the same memory. That is a weaker promise: a hub on a full node cannot be blocked until there is room |
