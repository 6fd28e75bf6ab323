# Two restores of one cold backup could repeat positions and IDs, although there was an archive

**Cause.** `mark-restored --token` took its era from the median clock. With the clock set back between two restores, the second gave out the first one's positions.

**Fix.** The census, which reads the archive anyway, claims an era there as `restore` does. Its last entry saves that in the directory, and each shard leaps to it in the entry that
opens it. A recovery that needs no archive goes on in that era too. The census waits for an archive that takes no write, and `backup off` gives that up.

| Rejected | Why |
|---|---|
| Claiming while the nodes gather | The control layer has no archive, and could not be told to give an unreachable one up |
| Falling back to the clock | That is the bug, with a warning |
| Claiming after `accept-loss` too | A full archive would keep a shard closed. Its homes lose an archived leap only by being set aside, and `tenant recover` then claims |

A claim first passed only earlier claims. The simulator then found a restore that went on below a leap which an earlier one had made after a power loss,
so it now passes the snapshots in every folder too.

**Left.** A leap that only another folder's log shows is not passed, and could be hit by chance. Entries that were uncertain at the backup keep the clock's era, in which nothing else is given out.

**Test.** `RestoredEraTest`. Before the fix both restores gave position 66135863066626.
