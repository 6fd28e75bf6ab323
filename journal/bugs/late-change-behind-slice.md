# A change that got 503 entered the log when a slice came back

- **Found by** a model that checked its record of clients' requests against the promises.
- **It showed** on five nodes, with two paused so that one slice of a spread tenant had no majority. A `PUT` with `sent_at` got 503, was not
  in the log 30 s later, and entered it when the nodes woke. An `unlink` did the same after 10 s.
- **Cause:** the home ignored the time limit of a change of policy, which waits until every slice has every epoch. That of events was checked only as
  they left the queue, though their draft can then wait seconds for a slice.
- **Fix:** the limit of a change of policy is checked just before the proposal.
- **Failed attempt for events, which stay open:** a draft with an expired write was made again without it. A model testing that on real nodes paused a slice under 450 writes a second, with 5 ms between nodes.
  One more write of the backlog expired during each new draft, and 0.2% were saved for as long as the load lasted. That is worse, so it was undone. A late event passes no later write, and its draft waits for at most about 10 seconds.
  Not tried: leaving out every write that has under a second left. A slower draft would spin in the same way.
- **Nearby:** the call that creates a tenant or raises its `partitions` had no limit between nodes, so a delayed copy could act after the 503. It now expires.
  `vouch` and `accept-loss` travel without a limit too, but their orders carry one of their own, of 2.5 s.
- **Cost:** none.
- **Test:** `LateBehindSliceTest`, whose two cases of drafted events are expected to fail, and `LateCallsTest.norATenant`. `TimeLimitTest.aPutThatIsSavedIsNeverSaidToHaveChangedNothing` now refuses
  both kinds of call to the control group, since the one that it is after has changed its kind.
- **Settled in 0.5.0:** the leader takes late writes out of the finished draft just before it proposes, and drafts nothing again, so it cannot spin. What was read for them stays in the
  read set, where it does no harm. Marking them void in the entry would have needed a new stored field for the same effect. Both cases of `LateBehindSliceTest` pass, and a third checks that
  the repeats around a late write keep their own marks.
