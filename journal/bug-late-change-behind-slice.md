# A change that got 503 entered the log when a slice came back

- **Found by** a model that checked its record of clients' requests against the promises.
- **It showed** on five nodes, with two paused so that one slice of a spread tenant had no majority. A `PUT` with `sent_at` got 503, was not
  in the log 30 s later, and entered it when the nodes woke. An `unlink` did the same after 10 s.
- **Cause:** the home ignored the time limit of a change of policy, which waits until every slice has every epoch. That of events was checked only as
  they left the queue, though their draft can then wait seconds for a slice.
- **Fix:** both limits are checked just before the proposal. A draft with an expired write is made again without it. No new write
  joins that draft, since a stream of writes with short limits could then keep all others out.
- **Nearby:** the call that creates a tenant or raises its `partitions` had no limit between nodes, so a delayed copy could act after the 503. It now expires.
  `vouch` and `accept-loss` travel without a limit too, but their orders carry one of their own, of 2.5 s.
- **Cost:** one more round of drafting whenever a write's time ends during one, also for the drafts behind it. The other writes wait for that.
- **Test:** `LateBehindSliceTest`, `LateCallsTest.norATenant`. `TimeLimitTest.aPutThatIsSavedIsNeverSaidToHaveChangedNothing` now refuses
  both kinds of call to the control group, since the one that it is after has changed its kind.
