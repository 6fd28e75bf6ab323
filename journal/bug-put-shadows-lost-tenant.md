# A PUT soon after a loss made an empty tenant in place of one that could come back

- **Found by** two models reading their own fixes, and by a model testing restores (`put-orphans-sound-tenant`).
- **It showed** as a `PUT` that succeeded and left an empty tenant with the default policy.
- **Causes:** a former home checked its successor only every 5 seconds. And a tenant that the control group had lost was recalled only once its home had a leader, with its name free until then.
- **Fix:** before a `PUT` makes a home for a tenant that has moved, every shard checks its successor, which sets the tenant aside. Heartbeats name the lost tenants whose homes have no leader, and those names are not given out until 5 seconds after that ends.
- **Cost:** such a `PUT` gets 503 until the shards that it depends on have leaders.
- **Left:** the name stays free if no running node knows of the tenant, or if its shard has no leader and is itself lost from the directory.
- **Tests:** `AcceptedLossTest.aPutRightAfterTheLossOfAMovedHomeMakesNoEmptyTenant`, `ControlLossTest.theNameOfALostTenantWaitsForItsHomeToHaveALeader`. `aLostTenantComesBackOnlyIfItsHomeHasIt` demanded a new tenant while the old one's shard was stalled, and accepts that loss first.
