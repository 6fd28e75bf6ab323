# One block of a very large star runs a spread tenant's nodes out of memory

- **Found by** a model trying the worst case of [the unlinks that did the same](bug-cleanup-kills-nodes.md).
- **It showed** when a device with 240,000 cookies of 500 bytes was blocked, in a tenant on four shards. All three nodes died, in both runs. They lived with cookies of 38 bytes, and on one shard.
- **Cause,** by reading: an epoch holds each piece's record, its held pair and its lookup entry in the scratch slice and again in the write sets, beside the change. That is several times the profile's 120 MB.
- **Open:** an event's writes would have to leave in parts. Nothing has been tried. A cap on a profile's bytes would not be enough, since a long name of the hub is repeated in every pair.
- **Test:** `ShatteredStarTest`, expected to fail. It scales up the write sets of a small star.
