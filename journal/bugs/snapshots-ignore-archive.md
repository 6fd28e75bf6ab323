# No census follows unmarked snapshots (open)

- **Found by** the developers, as a second home that goes unseen. A model testing rolled-back disks showed on real nodes that the archive is ignored too.
- **It showed** when every disk went back unmarked: a tenant served without an archived link and erasure.
- **Cause:** a doubt only leaps, and compares the shard with nothing.
- **Failed attempt:** a doubt closed the shard, as a loss does, so that a census had to open it. The test passed, but ordinary faults raise doubts too:
  - One of 200 simulator seeds then set a tenant aside as having lost its home, inside the fault model. All 200 pass without the change.
  - After a power loss that one of six nodes did not survive, none of 12 tenants served, where 6 do. A census waits for every shard, and for the archive.
- **Not tried:** a check of the shard's own archived log before it serves, which gives up if the archive is silent. It would catch the archived writes, though no second home.
- **Test:** `UnmarkedSnapshotsTest.theTenantDoesNotServeWithoutIt`, expected to fail. None shows the second home.
