# A recovered tenant links pairs that were held before

- **Found by** the developers, who listed it among the limits.
- **It showed** when a limit had been raised after a split. After `tenant recover`, automatic repair linked a pair that the raise alone had left held.
- **Cause:** the progress of repairs is not in the log, so a replay queues every split again, to be judged by the last policy.
- **Open, with no fix tried:** emptying the queue after a replay would drop the repairs that were still owed. The links that it makes are ones that somebody claimed and the policy allows.
- **Test:** `RecoveryGapsTest.recoveryDoesNotRepairASplitAgain`, expected to fail.
