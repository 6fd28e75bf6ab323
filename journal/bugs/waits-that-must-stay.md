# Purges, censuses and founders that wait (open)

**Found by** reviews of the manual. Each case has a history in which it would be right to go on, and one that looks the same in which that gives a wrong answer. No change was tried.

| What waits | It could go on | It must not | Test |
|---|---|---|---|
| A purge, for a node that is down | Its disk was destroyed | Its disk has her values, and returns | `PurgedToTest` demands the wait |
| A purge, for a kept `lost-ID` | Nobody wants the copy, so it could be deleted | It has the only record of acknowledged writes, and her values | |
| A purge, while clocks disagree | The fast clocks are right | The slow ones are, and mirrors still need the log | |
| A census, for a stalled shard of other tenants | That shard has nothing of this tenant | The home moved there after the copy that the reopened shard has, took a write, and stalled before the directory heard | `LostShardTest.aCensusDoesNotWaitForAStalledShardOfOtherTenants` |
| A census, for a silent archive | It has no more than the shard | It has an erasure that the shard lost | `OpenRecoveryIssuesTest.aCensusEndsThoughTheArchiveIsSilent` |
| A shard whose heir died before its checkpoint, for a second `accept-loss` | The heir is gone for good | It made the checkpoint, is only cut off, and has the best copy | |
| A founder on files from before its first start | They were copied back by mistake | They are to found a second cluster with the same addresses | `FounderRollbackTest.soDoCopiedFiles` |
| A tenant whose creation was cut short before a restore | Its home was never made | It was made after that shard's copy, and took events | `OpenRecoveryIssuesTest.aTenantWhoseCreationWasCutShortCanBeMadeAfterARestore` |

The last is a choice more than a limit. If a creation ended with a second control entry, the catalog would know a tenant that had acknowledged nothing by the time of its copy. That changes every creation, and was not tried.

A tenant that is set aside [no longer stops](set-aside-tenant-stops-pruning.md) the pruning of other logs.
