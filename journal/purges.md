# Getting erased values and deleted tenants off the disks

**Problem.** After an erasure the values are still in history blocks and freed slots of the scratch file, in saved outcomes, in a spread tenant's last write sets, in checkpoints,
and in the log segments that all of a node's shards share. Nodes that once had a replica, a slice or the home have them too.

**Design.** The home's leader dates erasures in replicated state (`Purges`). When one is due, its node sends a *wave* to every shard: drop these tenants' history, and raise the shard's count of rewrites.
A node whose shards' counts differ from those in its `rewrites` file compacts its histories, writes every checkpoint anew, deletes its old segments and wipes its scratch file. `purged_to` rises when all members of all shards have done so.

| Rejected | Why |
|---|---|
| Only the tenant's own shards | A node that has given up such a shard still has its entries, and nothing lists those nodes. On an idle cluster they would stay for ever |
| A round number in the directory | A new replica can fetch an old checkpoint after its node has finished the round. A count in the shard travels with that checkpoint |
| Treating any checkpoint past the purge's entry as clean | On a follower the erasure may still wait in its tenant's queue, and the checkpoint then saves it. So a rewrite forces one even at the same index |
| Overwriting values inside segments | It breaks the frames' checksums, and the replicas' logs would differ |
| Leaving redelivered values to expire with the history | An idle shard never pushes them out |
| Ending a kept `lost-ID` copy with the purge | It may hold the only copy of acknowledged events. `purged_to` waits instead, and a problem names the copy |

The price is that one tenant's purge has all nodes write their checkpoints. Purges fall due on the hour, so with the default policy that is about once an hour, and a node rests between rewrites.

**On three real nodes,** with `purge_after_hours` at 0, a purge took 19 seconds when idle, and a search found the login in three files before and in none after. Beside 30,000 events a second three took 42, 20 and 22 seconds.
Beside 100,000 a second, one had not ended when the run did, about 80 seconds later, and the cause was not found. [A later run](review-purges.md) had four that ended.

The one of 42 seconds rewrote the files twice. The likely cause: only the leader that began a wave could note its end, so each new leader began again. A wave now tells whoever leads the home.
No test shows the old fault, since simulated rewrites are too quick. A first version kept that news until the next tick, and lost it when leaders changed every 1.3 seconds.

**The archive.** Log objects hold many tenants, and are not rewritten. The pruner tells the homes the date before which nothing is left. Two changes let that date move with a short `--keep`:
a snapshot that nothing has followed no longer holds the log back, and the margin for wrong clocks is at most `--keep`.

**Deletion** is one entry of the directory, kept for ever and archived in the register. It holds for one lineage, and for the forebears from which that one took its name.
It does not hold for descendants: an operator who restores `shop` as `shop2` and then deletes `shop` must still be able to restore `shop2`. A drill's deletions count as little as its revocations.

`PurgeTest` and `DeletionTest` search the raw bytes of every file for the values, plain, packed and hashed. Drills delete a tenant between any two losses.
