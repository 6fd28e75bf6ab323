# An empty node joined the cluster that called it, and not its seeds' (narrowed)

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** with two clusters that share credentials. A member of one died, and an empty node of the other started at its address. It joined the first, served that cluster's people, and saved writes there.
- **Cause:** a caller counted as a seed by its name alone, and after two seconds any caller counted. The dead member's peers called before the node had dialed its seeds.
- **Fix:** `ClusterChoice` goes by the nodes that this one has dialed. Callers count only once a seed has answered and no dialed node is in a cluster, as when a backup lacks all the seeds. Ignoring callers altogether would leave that restore waiting for ever.
- **A gap in the first version,** which a tester read but could not bring about: two empty nodes connect, so the one that was called never dialed, and would have waited. An empty seed's call now counts as its answer.
- **What stays:** an empty node of the other cluster passes for a seed that has answered, if it has a seed's name or is dialed back. A tester showed that in both runs, with the true seeds down. Comparing addresses was not tried, since one node can have several.
- **Cost:** an empty node whose seeds are all down or gone no longer joins because members call it. It waits, and logs why. In the restore above it still believes its callers, having nobody else to ask.
- **Tests:** in `GatekeeperTest`, `anEmptyNodeJoinsItsSeedsAndNotTheirNamesakesThatCallIt` and `callersDecideOnlyOnceASeedHasAnsweredThatIsEmptyToo`. The first fails if callers count as dialed. `norAfterAnEmptyNamesakeHasCalledIt` is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). Only dialed seeds count. `IdentityTest.anEmptyNodeJoinsNoCallerAndNoNodeThatIsNotItsSeed`.
