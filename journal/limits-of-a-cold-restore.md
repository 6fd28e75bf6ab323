# What a cold restore cannot know

Each row has two histories that leave the nodes which must act with the same disks, memory, clocks and messages, and that
need different results. There is no archive in either. Where one has the evidence, [it counts](bugs/backup-older-than-archive-buries-it.md).

| Limit | One history | The other | Test that is expected to fail |
|---|---|---|---|
| An erased person comes back, also from a lone snapshot | Nothing happens after the backup | A person is erased after it | `OpenRecoveryIssuesTest` |
| So does a revoked key, with `--keep-keys` | The same | A key is revoked | `RestoredKeysTest` |
| Positions come again | The backup is restored at a time | It was restored at that time before. The machines then rebooted, and their clocks went back | `OpenRecoveryIssuesTest` |
| Later nodes are left out | No node joined after the backup | Some joined and took a tenant, and start later than any wait | `GrownClusterLossTest` |
| Nodes that were given up acknowledge writes | Two of three nodes lose touch with the third, which is dead | The third is being restored without them | `GrownClusterLossTest` |
| A tenant whose creation was cut short is set aside | Its home was never made | It was made, and got a policy and events, after its shard was copied | `OpenRecoveryIssuesTest` |

The operator knows which it was, and says so by resending erasures, with `--after`, by holding a seed back, or by stopping
nodes. Keys are suspended until he speaks, so by default only the admin key can see an erased person before that.

A second reader let the first, third and fourth rows stand, and noted that they rule out only automatic fixes. The others
have had no second reader. The last could be narrowed if the directory recorded each finished creation, at the price of a
second control entry for every tenant.

## Attempts

| Limit | Attempt | Outcome |
|---|---|---|
| Positions come again | [Machines remember the last era](bugs/clock-set-back-between-restores.md) | Kept. It ends at a reboot |
| Later nodes are left out | Waiting 25 seconds for them, and not 5 | Its test passed, as its nodes are 20 seconds late. `theirLateStartCostsNoWriteOfTheRestoredCluster` failed, since it has the same history up to then and demands service. Any wait only moves the line |
| Disks from the middle of a recovery, beside current ones, lose the tenant (`RestoredRecoveryTest`) | Never freeing the old records | The recovery still found no prefix, since they are then another tenant. Using them could not be exact either: every replica of what was written after the recovery has gone back. Each recovery would also double the tenant's memory, and keep those who are erased later. A move has the same limit |
| Nodes that were given up | They could stop when they meet their heir, or see its era in the archive. Not built | Nodes that are cut off see neither, and a drill from a cold backup would stop production |
| A spread tenant's shards go back to different moments (`ArchiveRecoveryTest`) | [Salvage](bugs/old-tenant-cannot-be-recovered.md), in an earlier release | Some links are on no disk. Keeping write sets for longer would heal only slices that are behind their home, and was not built |

## What a census waits for

It waits for a stalled shard that the directory does not connect with its tenants (`LostShardTest`), since the directory
lags moves, and that shard may have the true home. It waits for a silent archive (`OpenRecoveryIssuesTest`), which may
have erasures that the shards lack. Both waits are listed as problems, and `accept-loss` or `backup off` ends them.

## Verdicts of a second model

| Limit | Verdict |
|---|---|
| An erased person, a revoked key, later nodes | They stand. A machine that has not rebooted knows that its log went further, but not with what |
| Positions come again | It stands for their order. It does not for their reuse, since a random leap gives equal histories different results. That would only make reuse unlikely, and spend the range below 2^53 |
| Nodes that were given up | It stands for nodes that are cut off. Those that meet their heir can tell, and go on by choice, because it may be a drill |
| A creation that was cut short | Refuted as a limit. If a `PUT` were answered only once the directory has recorded its home, a tenant without that record in a current directory would have had no acknowledged call. It stands if the directory went back too |
| Disks from the middle of a recovery | Refuted as a limit. The old records are an exact prefix, which is all that is promised after such a loss. Freeing them is a choice for memory and erasure |
| A silent archive | It stands |
| A stalled shard | It stands if the directory went back. A current one could list every shard that it has wanted for a tenant, and the census would need only those. Not built |
