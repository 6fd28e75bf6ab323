# A recovered tenant linked pairs that were held before

- **Found by** the developers, who listed it among the limits.
- **It showed** when a limit had been raised after a split. After `tenant recover`, automatic repair linked a pair that the raise alone had left held.
- **Cause:** the progress of repairs is not in the log, so a replay queued every split again, to be judged by the last policy.
- **Fix:** the old home names the earliest split that it had yet to repair, and the stand-in drops those before it. Emptying the queue would have dropped the repairs that were still owed.
- **Cost:** one more kind of command in a shard's log.
- **Tests:** `RecoveryGapsTest.recoveryDoesNotRepairASplitAgain` and `recoveryMakesARepairThatWasStillOwed`.
