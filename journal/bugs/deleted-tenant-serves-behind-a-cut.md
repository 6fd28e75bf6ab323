# A deleted tenant serves behind a cut

- **Found by** a model checking a record against the promises.
- **It shows** when two of the home's replicas are cut off. The deletion names them as unconfirmed, other nodes answer 404, and those two go on reading and writing.
- **Cause:** the control group decides a deletion, and the home does not need it.
- **Fix:** from level 2 the home logs its stop first (`TenantDeleter`, `HomeEnds`), and the deletion gets 503 while it is out of reach. A tenant without a home is stopped on every shard. If the gateway fails
  after the stop, the home's leader finishes the deletion within 6 seconds.
- **It ends a bug of [an earlier fix](remade-tenant-loses-writes.md):** a `PUT` that a home accepts cannot be for a deleted tenant, so it no longer gets 503 without the control group. At level 1 it still does.
- **Rejected:** committing first and stopping afterwards. Some nodes would then answer 404 while others acknowledge writes.
- **Cost:** a stalled tenant can be deleted only once its shard serves again. A deletion takes one more entry.
- **A bug of this fix,** found by CI: the stop woke followers of the changes before the directory had the deletion, so they got `set_aside` or `unavailable`. Calls that meet the stop now wait for the deletion,
  and followers get `unknown_tenant` (`DeletionTest.aCallBetweenItsHomesStopAndItsEndIsNotToldThatItIsSetAside`).
- **Tests:** `RemadeTenantTest.theFarSideServesNoDeletedTenant` and the case after it, and `DeletionTest.oneWhoseHomeIsMovingGoesToo`. The first had demanded that a deletion behind a cut succeeds and that the far side stops, which nothing can do.
  It now demands the refusal. `theNameWaitsWhileTheOldHomeServesBehindACut` needs such a deletion, and so ran only at level 1.
- **The far side's `PUT`** must wait again at levels 2 and 3, in `theNameWaitsOnBothSidesWhileTheOldHomeIsBehindACut` and the case after it. They cut the far side off between the two steps of each real deletion:
  after the home's stop, and after the home has answered a restore's census. Both passed unchanged. One further case writes a deletion straight into the catalog, as no code does, and demands the wait only of the near side.
  Its far side gets the same messages as with no deletion at all, when it must accept the `PUT`.
