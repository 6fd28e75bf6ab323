# An idle node kept its damaged files, and held up every purge

**Found** by seed 7003531 at `f8f17020`. `purged_to` stayed 0 for four minutes after the faults had ended. Nothing was lost or wrongly reported.

**Cause.** A rewrite waits until the segments that were set aside as damaged are gone, and those stay until every replica has caught up. But the step that deleted them ran only while the log had two segments.
Here the rewrite had already cut the log to one when the replicas caught up. So it waited until the node had filled another segment, or restarted.

**Fix.** The rewrite asks whether the replicas have caught up. Its last step already deleted the damaged files.

Deleting them whenever the log has one segment was rejected. A node whose first segment is damaged learns of its groups one by one, and would then always drop the files as soon as the first had caught up.

The test is `RewriteTest`, which failed before the fix. The seed passes too.
