# One stalled shard kept its node's whole log until the disk was full

**Found by** a model testing disks. Two of five nodes died with a write under way. The shard's last node then deleted none of its log, whichever
shard wrote it, and its healthy shards stopped when the disk was full.

**Cause.** Only a prefix of the segments can be deleted, and entries past the commit index fit in no checkpoint.

**Fix.** Once they hold more than the log's limit, `StalledTail` writes them again at the end, in one frame: a record drops the entries after it,
so a torn copy in several frames would lose acknowledged ones. The commit index is also recorded every 16 MiB, so that a restart leaves a tail
that fits in a frame.

A read of the old copy that is still under way fails when its segment is deleted. The first version took that for damage to the entry, and
would have dropped the tail; `GroupLogTest` covers it.

**Later.** [A replica whose checkpoint is damaged too](stranded-replica-fills-disk.md) needed more.

**Test.** `CheckpointTest.norDoesAStalledOneWhichStillKeepsEveryEntry`.
