# One block of a very large star ran a spread tenant's nodes out of memory

- **Found by** a model trying the worst case of [the unlinks that did the same](cleanup-kills-nodes.md).
- **It showed** when a device with 240,000 cookies of 500 bytes was blocked, in a tenant on four shards. All three nodes died. They lived with cookies of 38 bytes, and on one shard.
- **Cause:** an epoch held each piece's record and its held pair on the heap in the scratch slice, again in the write sets, again in any checkpoint, and again at each slice that received them. The change, which was then dropped for its size, was there twice more.
- **Fix:** past 16 MiB, each of these goes to a `Stash` outside the heap, in parts of 512 KiB that hold whole mutations. Write sets are sent, saved and applied part by part. A checkpoint finishes such an epoch, and does not save it half done. A change stops growing once it is too large to be kept.
- **Second try:** that saved one star, but not a block of as many as the heap admits: 14 of 240,000 short cookies, or two of long ones. Each new profile still had a slot on the heap, and a checkpoint kept up to four copies of a giant. Stashed profiles are now found through a table outside the heap, and a checkpoint keeps two copies. Both cases then lived, and took 34 and 16 seconds.
- **Rejected:** a cap on a profile's bytes, since a long name of the hub is repeated in every pair, and stored profiles would be over it.
- **Cost:** until the slices have them, the writes take memory that `--memory` does not count. With 500 bytes for the hub too, each of three nodes peaked at 2.3 GB and settled at 1.6. A checkpoint that falls in such an epoch holds the loop for seconds. Checkpoints and chunks of write sets have new kinds.
- **Test:** `ShatteredStarTest` and `LargeEpochTest`. `EpochTest` and the simulator's tiny settings stash small epochs too.
