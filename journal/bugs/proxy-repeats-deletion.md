# Behind nginx, one deletion also deleted the name's next tenant

- **Found by** a model testing the clients behind proxies.
- **It showed** when a node died before it answered a `DELETE`. nginx repeated the call at another node, which rightly answered 410. The client started over, and deleted a successor with acknowledged events.
- **Cause:** the clients took a first attempt for proof that no copy had acted, and so took the deletion for one that they had merely not heard of.
- **Fix:** the 410 says whether the deletion came after the call's `sent_at`, and the clients start over only if it did not. The catalog already kept that time.
- **Not chosen:** never starting over. A writer uses its number for a second, so events for a tenant that had just been made again would fail.
- **Tests:** `RetriedCallsTest.aProxysOwnCopyOfADeletionSparesTheSuccessor`, `test_a_call_does_not_start_over_after_a_deletion_that_followed_it`.
