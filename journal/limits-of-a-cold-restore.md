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
