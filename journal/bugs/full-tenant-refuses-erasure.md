# A full tenant refused even an erasure

- **Found by** a model filling nodes. It was a known issue of 0.6.0.
- **How it showed.** Once unlinks, repair or a burst of links had taken the 16 MiB for retractions, erasures got 429.
- **Cause.** That reserve was a level of the node's memory, which anything could pass.
- **Fix.** `ErasureReserve` counts the identifiers that a tenant erases while it has no room, so nothing else can use it up. A second
  level would have been passed by the same bursts. The count is the leader's, and a new leader starts it again.
- **Cost.** A full tenant's batch without links is read before it is refused. Erasures of unknown identifiers can take a loop about 40 MB
  past its limit.
- **Tests.** `MemorySharesTest.aTenantThatHasUsedUpItsReserveOnUnlinksCanStillErase`, and the next.
