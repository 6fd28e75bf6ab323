# The promises, with loops and collectors

A model that had not written the code recorded clients on real nodes that failed, on a machine whose load was between 40 and 200. Its verdicts are model-labelled.

| Run | Nodes | Recorded | Violations |
|---|---|---|---|
| `field` | Five, of two loops | 4.3 million log entries, through six faults | None |
| `outages` | Three, of two loops | 148,000 entries and 120,000 answers | None |
| `disks`, with a new step for the parting word | The same | 29,000 entries and 17,000 answers | None |
| `rebalancing` | Five to eight, of two loops | 165,000 entries and 92,000 answers | None, once the checker was mended |
| All 18 `faults`, seed 616626055 | One, two and three loops | 6.1 million events and 407,000 reads | None |
| `erasures`, which is new | Three, of two loops | 47,000 erasures and 1.2 million lookups | None |

`check` and `faults` made no collectors' requests, so they missed the main write path. They now have as many such writers again. Between two of its restarts, one node of that run counted
152,000 parts sent together, 2,000 sent alone, 258,000 joined, 4,700 shared questions and 4,200 borrowed windows.

In `erasures`, 14,000 releases raced with an erasure that had `if_one_person`. Half came first and had it refused, and no stranger was removed.

`rebalancing` failed at first, because the checker took the log's new `received_at` and `key_id` for fields of the policy. The same record was judged again without them.

The one bug was [a restore that outran the floors](bugs/restore-outruns-floors.md).

## The search of files was wrong three times

- It found nothing even before a purge, since lower-case values are packed. The marked values now have a tilde, and the first step demands that they are found.
- That step demanded them in a checkpoint, and so short a run has none yet. It now looks in logs, scratch files, cold files and the archive.
- It once found person 261 in a scratch file, after three searches that had not, and before four more. That file is made of slots and was being written, and values such as 15261 were live.
  We infer that two pieces met, but did not keep the bytes. A value now has its number twice, so a whole one is still found and a splice is not. The next run found none.

## A changed test

`SecondFaultTest.aMajorityServesAfterOneOfThemReboots` was expected to fail. Its successor adds a planned stop, so it is **weaker**: a crash and reboot beside a dead node still stops the shard.
That wait is right, since the same disk could be a snapshot that lacks acknowledged writes. `PartingWordTest.aCrashWaitsForAnOperator` has the old steps, and the fault model states the limit.
On real nodes, a planned reboot served beside a paused node. A snapshot from that very stop was then refused, beside the witness and beside the laggard.
