# A stalled replica with a damaged checkpoint filled its disk

- **Found by** the model that [freed a stalled shard's log](stalled-shard-fills-disk.md), by reading.
- **How it showed.** With two of a shard's nodes down and the third's checkpoint damaged, that node deleted no log. Its other shard took it to 13 times the limit.
- **Cause.** Such a replica can neither write nor fetch a checkpoint, and only entries past the commit index were written again.
- **Fix.** `StalledTail` writes its whole log again. That can be gigabytes, so from level 2 it takes many frames: `COPY` records count only once a `COPY_ENDS` follows. At level 1 it must fit one frame of 128 MiB.
- **Rejected:** dropping the committed entries. With a peer's older state they may be all that is left of acknowledged writes.
- **Cost.** Two kinds of record. The stalled log is written once more each time that the other shards have logged as much.
- **Test.** `CheckpointTest.norOneWhoseCheckpointIsDamagedToo`, which kills the node 20 times meanwhile, and then needs its entries.
