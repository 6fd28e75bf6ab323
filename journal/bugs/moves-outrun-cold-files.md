# Moves could lose a day of changes

A replica that leaves a shard deletes its cold files, and a move waited only for the log and the checkpoint. A day of changes can be far larger than those.
So when all three replicas moved, as when machines are replaced, they could all be gone before one copy had ended. Readers who were behind then got 410, with no failure anywhere.
On real nodes, about 110 MB were copied in time. On simulated time, with the copy held back, all were lost.

The leader of a shard with cold files now promotes a learner only once it says that it has copied them. It does not wait if a voter has failed, since acknowledged events matter more, nor for over 30 minutes.
Keeping the files on the old node would not do, since a decommissioned node is stopped as soon as it holds no replica.

A move [gets more time](../stalls.md#a-move-that-copies-cold-history) for as long as that copy advances.
