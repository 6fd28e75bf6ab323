# With one node down and one disk nearly full, one write stopped all reads

**Found by** a model testing disks. The write got 503, and so did every read after it.

**Cause.** The leader counted the dead voter as writable. So it did not let the full one use its reserve, gave up when nothing committed, and no
later term could open behind that entry.

**Fix.** A silent voter counts as having no room when another is full. Counting it so always would have new leaders answer 429.

**Test.** `FailingDiskTest.soWithOneFollowerFullAndTheOtherDown`.
