# Two of 8,000 seeds fail in purges

`./idgraph simulate seeds 8000 --from 5000000` at `6af13738` passed 7,998.

| Seed | Failure | What is known |
|---|---|---|
| 5004002 | A log object in the archive still has an erased value after `archive_purged_to` has passed the erasure | Clocks differed by 19 hours during the run. Pruning stops at the first object that is dated too late, but reported all older ones as gone. Fixed: it now reports the earliest date that stays |
| 5003400 | `purged_to` stays 0 for four minutes after the faults have ended | One node keeps a replica of another shard that waits for a roll call all that time. That shard was founded just after one of its nodes was lost for good. Open: it has not been shown that this is the cause |
