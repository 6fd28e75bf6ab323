# A witness that was given up admitted an outdated snapshot

- **Found by** the developers, and shown on real nodes by a model testing recovery.
- **It showed** when a witness was replaced or named as gone, later returned on its old disk, and met a snapshot from the stop. The two served without the writes made since.
- **Cause:** the witness saved the word, so the word outlived the process that the operator had given up.
- **Fix:** it keeps the word only in memory, and ignores one that 0.5.0 saved. Both ways of giving a node up require that it is stopped. No format changes.
- **Rejected:** leaving no word at all, since a clean reboot beside a dead node or failed disk would stop its shards.
- **Cost:** if the witness restarts while the other node reboots, and the third is dead, the shard waits for `vouch`. A stop takes one sync less.
- **Left:** a witness that was given up and [still runs](../disks-that-look-alike.md).
- **Tests:** `UnseenRollbackTest.norASnapshotThatMeetsAWitnessWhoWasNamedAsGone` and `orOneWhoWasReplaced`. `PartingWordTest.aWitnessThatRestartsForgetsTheWord` replaces the case that demanded the opposite.
