# Copies from the middle of a recovery, beside current disks, lose the tenant

**Found by** a model that reviewed the fault model. **Still open.**

A tenant is recovered, and its old records are freed. Then every replica of the recovered tenant goes back to a copy from the middle of
that recovery, while the disks that had the old records stay current. Without an archive, no whole prefix is left. The tenant is set
aside and its recovery says what is missing, so no answer is wrong.

It was listed as unknowable, but nothing is unknown: the records are gone by choice. It is now a known issue.

| Attempt | Outcome |
|---|---|
| Never free the old records | [Tried earlier](../limits-of-a-cold-restore.md). It doubles the tenant's memory at each recovery, and keeps those who are erased later |
| Free them after some time, or at the next purge | Not built. A copy can be of any age, so this only moves the line, and costs the memory meanwhile |

A moved tenant has the same limit. **Test:** `RestoredRecoveryTest.halfAReplayBesideCurrentDisksLosesNothing`, expected to fail.
