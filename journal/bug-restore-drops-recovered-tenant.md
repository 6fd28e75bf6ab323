# Shards restored from before a recovery lose the tenant (open)

- **Found by** a model testing restores on real nodes.
- **It shows** when a tenant is recovered after a backup, and the nodes of its home are restored from that backup while the control group keeps its data. 3 of 3 tenants got 404 `unknown_tenant`, from `tenant recover` too, and status listed no problem. The backup held them whole. A salvage of one gave 39 of 72 identifiers.
- A second run lost its one such tenant too. Without the recovery before the restore, the tenant was set aside and then recovered whole.
- **Cause,** as read in the code: the catalog still lists the restored tenant as replaced, so `SetAsideTenants.dropReplaced` frees it without asking whether its successor exists. The restore has erased that successor.
- **No fix was tried:** it was found too late to test one.
- **Test:** `LateSuccessorTest.aTenantStaysIfOnlyItsShardsAreRestoredFromBeforeItsRecovery` is expected to fail.
