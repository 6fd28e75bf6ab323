# A change of policy with the cluster's key gets 503 without the control group

- **Found by** the promise check `field`, on its first run after the fixes to tenants' names. 0.5.0 answers 200.
- **Cause:** that call creates a tenant if there is none. A node that cannot reach the control group may have missed a deletion, and its 200 would then pass for a successor's creation. The writes that follow would be lost.
- **No fix:** the far side of a cut sees the same whether or not the tenant was deleted behind it. One case needs 200, and the other must not get it. A wait is the lesser harm. The policy is saved either way.
- **Refuted in part** by a model testing it: that holds only while a deletion may succeed without the tenant's home. [Changing that](deleted-tenant-serves-behind-a-cut.md) would mend both bugs.
- **Changed test:** for a while the promise check changed policies only with an admin key that cannot create tenants. It now uses both keys.
- **Tests:** `RemadeTenantTest.withoutADeletionTheFarSideConfirmsAPolicyThatCouldHaveCreatedTheTenant` passes at level 2. `soItDoesAtTheFirstLevel` is expected to fail.
