# A restore could go on in an era that another cluster had leapt to

**Found by** reading, when [eras were first claimed](restore-era-not-claimed.md). It was never seen to repeat a position.

**Cause.** A claim passed earlier claims and snapshots. A leap after a power loss shows only in its own folder's log,
which a restore from another folder does not read.

**Fix.** The control leader's survey sees every home's position. `EraKeeper` writes the highest era among the claims, about
as soon as the log has it. Reading every folder's log at each restore would have done the same, at far more cost.

**Left.** Restores from two different archives share no claims, and only their clocks keep them apart.

**Test.** `RunningArchiveTest.aClaimPassesEveryLeapOfARunningCluster`.
