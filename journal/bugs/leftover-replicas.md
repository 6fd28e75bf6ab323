# Leftover replicas were judged by their own old member lists

This is replication's part of `restore-after-growth-splits-shard`, `returning-node-reopens-live-shard`, `leftover-replica-reopens`,
`snapshot-revives-old-group` and `leftover-replica-fills-disk`.

**Found by** two models, one testing disks and one the operator's tools. A node that had been away, a snapshot, or a restored backup ran a
shard beside its live group, by itself or after the `accept-loss` that `status` advised. Both acknowledged writes. A leftover that did not
revive kept its node's log from being deleted.

**Cause.** A roll call asked only the members in the replicas' own logs, which may all be gone, empty or just as old.

**Fix.** Each answer carries its node's hint of where the directory has the group. The roll call goes there too, and no replica is admitted,
stalled or reopened before most of those nodes have answered. Their logs then dismiss it. Obeying the directory was rejected: a restored one
names the leftovers, so a hint deletes nothing.

Where two histories exist all the same, the one reopened later wins. A reopening moves the index on by the clock, so the index gives each
history a generation. A replica below its node's hint stops leading. Logs that are a generation apart are ordered by index, not by term, and
the later history ignores the earlier one's elections. The first design compared only terms, and there the old history learned the new term
from a shared member and deposed the new leader.

Unmarked snapshots know nothing of nodes that were added since, so a group with most disks unproven also waits as a restore does, for at
most 10 seconds.

**Cost.** After a power loss of two nodes of the control group, the cluster serves about 5 seconds later. A rebooted group also waits for most of
the nodes that the directory names.

**Nodes that start late.** Unmarked snapshots serve at their old generation, so newer nodes that started later with their data gave shards two
histories, and 63 of 964 acknowledged links were lost on real processes. Raising the generation at every power loss was rejected: rebooted
leftovers that are cut off from the directory would then erase the live group, and every shard would be fetched again. Instead the handshake
turns away a member that the directory has forgotten in a later loss of the same generation. It exits and keeps its data, and must be emptied.
The same run then lost none of 1,381. The revocations and tenants that only such a node knows are not recalled.

**Late nodes that the snapshots list.** Such a node cannot be told from one that sat out a power loss. If a shard had moved to such nodes,
it had two histories of which neither gave way. Letting one give way would lose the writes of either, so now there is no second one:
a group in doubt waits until its node has seen the directory of every listed node, unless a control leader answers for it. The control
group waits by the same rule, so its leader knows. Excusing one missing node was rejected, since it may bring newer ones with it.

**Cost of that.** After a power loss that takes the control group, one missing node holds up every rebooted shard, and not only its own,
until it is started or the disks are vouched for. So does a node that died long before and was never decommissioned. `status` says so after
11 seconds. `LostHistoryTest.soItDoesAfterAPowerLoss` relied on going on without such a node, and now starts it. On real nodes, 41 of 80 reads
missed an acknowledged link before this fix, and none of 40 after it.

**Not a bug: shards that wait after a restore with a late fourth node.** On real nodes, one that started 3 to 7 seconds after three restored
copies was still in time. Each shard that had moved to it then had one current disk and two old ones, and waited for `accept-loss` with the best
copy there, as the manual says. From 8 seconds on, every shard served with no command.

**Tests.** `LeftoverReplicaTest`, `LateMemberTest`, `LostHistoryTest`, `GatekeeperTest` and the simulator's drills.
`LeftoverReplicaTest.unmarkedSnapshotsAndNewerNodesThatStartMuchLaterEndWithOneHistory` used to demand that the snapshots serve first. It
now demands that they never do. `LateMemberTest.fiveOfTheSixServeAfterAPowerLoss` shows the cost, and is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). The wait for every node after a power loss is gone. `LateMemberTest.afterAPowerLossOnlyTheShardsOfAMissingNodeWait`.
