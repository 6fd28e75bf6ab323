# No census follows unmarked snapshots

- **Found by** the developers, as a second home that goes unseen. A model testing rolled-back disks showed on real nodes that the archive is ignored too.
- **It showed** when every disk went back unmarked: a tenant served without an archived link and erasure.
- **Cause:** a doubt only leaps, and compares the shard with nothing.
- **Failed attempt:** a doubt closed the shard, as a loss does, so that a census had to open it. The test passed, but ordinary faults raise doubts too:
  - One of 200 simulator seeds then set a tenant aside as having lost its home, inside the fault model. All 200 pass without the change.
  - After a power loss that one of six nodes did not survive, none of 12 tenants served, where 6 do. A census waits for every shard, and for the archive.
- **Fix:** after a doubt a shard counts its log objects again. At level 2 it now reads those that it does not remember, and sets aside each home that has leapt over one of their positions. Its recovery takes the archive's history.
- **A first version** still archived what such a home had taken since. That passed for the newest history, and the recovery was called exact.
- **Then:** [the catalog is compared too](unmarked-snapshots-miss-later-folder.md), and a census follows if it has gone back.
- **Since then** tenants [wait for the archive's answer](second-history-was-ignored.md).
- **Test:** `UnmarkedSnapshotsTest`.
