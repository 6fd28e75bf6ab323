# An archive that was not mounted passed for an empty one

**Found by** two models testing restores and recovery, by switching a link to an empty directory. The pruner deleted log
that was inside `--keep`, `archive_purged_to` passed an erasure whose value was still there, a restore served an erased
person, and a census went on without the archived end of a log.

**Cause.** A bare mount point lists nothing, lacks every object and deletes without an error. Only writes read the
folder's claim first.

**Fix.** `Mount` stands between `Archive` and its store. An empty listing, a missing object and a deletion count only if
the claim is there, and are then asked for again, since the mount may have returned just before the check. Otherwise the
archive is unreachable, which every caller already waits out. A write to a directory reads the claim afterwards too, and
takes back what it left on a bare disk. An era's claim, which lies in no cluster's folder, needs any folder's claim. So
does a folder that has lost only its own.

| Rejected | Why |
|---|---|
| Reading the claim before and after a call | A short outage between the two goes unseen |
| Checking listings that have something | It doubled the calls of a restore's listings, and a bare directory has nothing to list |
| Failing whenever a folder lacks its claim | One lost file would have hidden the later, sound folders for ever |

The added calls failed a test with a flaky store, which showed two older weaknesses. A restore never tried its listing of
removals again, and had only 3 seconds to read all registers. That limit is for wrong URLs, and now covers one listing.

**Cost.** An empty answer takes three calls instead of one. In a directory, so does a deletion, and a write takes three
instead of two. Two outages within one such round can still deceive it.

**Test.** `UnmountedArchiveTest`.
