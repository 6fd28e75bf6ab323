# Behind nginx, one deletion also deleted the name's next tenant

- **Found by** a model testing the clients behind proxies.
- **It showed** when a node died before it answered a `DELETE`. nginx repeated the call at another node, which rightly answered 410. The client started over, and deleted a successor with acknowledged events.
- **Cause:** the clients took a first attempt for proof that no copy had acted, and so took the deletion for one that they had merely not heard of.
- **Fix:** the 410 gives the deletion's time, and the clients start over only if their attempt began after it. The catalog already kept that time.
- **A wrong first try** had the node compare it with `sent_at`. A model testing the fix filled a successor with a long batch, which is dated for when it will have arrived.
- **Not chosen:** never starting over. A writer uses its number for a second, so events for a tenant that had just been made again would fail.
- **Cost:** a writer's date is behind by as long as the node's time took to reach it. Events that it sends within that long after another program's deletion get the 410 too, although they may have meant the successor. `tenantsThatShareARequestAreEachJudgedByTheirOwnFirstAttempt` met this on a busy machine, and now waits out that error.
- **Tests:** `RetriedCallsTest.aProxysOwnCopyOfADeletionSparesTheSuccessor`, `soDoesItsCopyOfALongBatchWhichIsDatedAhead`, `test_a_call_does_not_start_over_after_a_deletion_that_followed_it`.
