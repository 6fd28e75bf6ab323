# A restore went unnoticed on a file system without birth times

**Found by** a model testing disks, on ext4 with 128-byte inodes. `cp -a` put a backup back under the same inode number, no node noticed,
and positions and profile IDs went to other people.

**Cause.** Java gives the time of the last write where there is no time of birth, and copies keep that.

**Fix.** A new `identity` file gets a fixed time of last write. If that comes back as its time of birth, the inode's time of change is used,
which no copy keeps. Existing files keep their identity, or every upgraded node would look like a copy. A restore of those looks like a
power loss, which also leaps: see [bug-k1-doubt](k1-doubt.md).

**Cost.** On such a file system, `chown` or `chmod` of `identity` makes the directory look like a copy.

**Test.** `FileDiskTest.tellsACopyThatGotTheSameInodeWhereThereIsNoTimeOfBirth`.
