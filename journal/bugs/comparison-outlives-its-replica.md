# A comparison outlived its replica

**Found** by seed 8012427 at `10870066`. A node lost a shard's leadership during a comparison, and its replica was then closed. When the comparison gave up, it asked the closed replica whether it led, which logged an internal error.
If the node led again, that comparison was then reported as incomplete, and not begun again. No data was harmed.

**Fix.** A closed replica counts as not leading. The test is `ComparisonTest.soDoesOneWhoseReplicaWasClosedMeanwhile`, which failed before the fix. The seed passes too.
