# A range that moved onto a lost history's slice was lost

- **Found by** a model reading the fixes of restores, and shown with a seeded test.
- **It showed** when a restored home had given way to a later one, which then spread to the restored one's shards. The move never ended. After two restores it ended, and the range's profiles were gone.
- **Cause:** the restored home's leap had left those slices at an epoch far above the later home's. They refused its write set as another history's, or took it for a repeat.
- **Fix:** before a shard gets its first range, the home asks for its epoch, and skips past that if need be. It does so only once it has no rival, whose slice that might be.
- **Rejected:** letting a first write set replace any slice, since a late copy of it would then erase what followed. A full leap would have moved positions and IDs for no reason.
- **Cost:** one question for each new shard, while writes wait, and a new kind of shard entry. A tenant that is to change homes spreads only once that shard and the former home's have answered.
- **Test:** `GrownClusterLossTest.aLateHomeReplacesTheSlicesThatARestoredOneHasLeaptOn`.
