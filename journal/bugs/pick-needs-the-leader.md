# A `pick` with `at_least` waits for a leader

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model checking a record of requests.
- **It showed** as 503 during an election, while the plain lookup was answered.
- **Cause,** as read: with a type of the tenant's own, it asks the leader for the policy.
- **Proposed:** ask any replica at the answer's `as_of`.
- **Test:** `StrainedClusterTest.aPickWithAtLeastNeedsNoLeader`, which is expected to fail.
