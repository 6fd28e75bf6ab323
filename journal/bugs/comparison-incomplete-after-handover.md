# A comparison of sound replicas ended as `incomplete`

- **It showed** once, right after a backfill on a busy machine, with no node named. The cause was not logged then, so it may have been another.
- **Cause:** a walk gave up at the first `DIGEST` command that could not be logged, and the node kept that result under the comparison's ID. A leadership that moves away and back does that,
  and the cluster moves leaders after a backfill.
- **Fix:** a failed round is run again from its first key, for up to 10 seconds.
- **Test:** `ComparisonTest.aLeadershipThatMovesAwayAndBackHidesNothingAndFailsNothing`.

It came back twice on a shard of 7 million identifiers, whose walk is long enough for a leadership to stay away for over 10 seconds and return. A node now forgets a walk
that it gave up while it did not lead (`aLeaderThatGaveUpWhileItDidNotLeadBeginsAgain`). Each new leader starts from the first key.
