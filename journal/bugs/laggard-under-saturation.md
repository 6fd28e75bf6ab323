# A replica that was behind kept its shard from serving

- **Found by** a model restarting real nodes in turn under a saturating load.
- **It showed** twice as a node that stayed `recovering` for over 90 seconds. In 3 of 32 restarts that waited only for `/readyz`, a shard was unserved for about 8 seconds.
- **Cause, shown with seeds:** a replica that has stored entries and not applied them does not stand. If it has the longest log, it does not vote for the other survivor either, though that one could serve. Whether this is what the real nodes met is not known: four more restarts showed nothing.
- **Fix:** a replica that has to refuse a rival for its shorter log stands after all. A leader whose term is not open hands over to a voter that has applied the whole log.
- **Cost:** a second election, in that case only.
- **Second cause:** every replica does the same work, and no leader slowed down for a follower, so a laggard gained only what its CPU had to spare.
- **Second fix:** `Pacer` watches a voter that is 8 seconds behind for 10 seconds. If it applies from 2/3 to 3/2 as many bytes as are written, the leader halves that rate until the voter is
  within 2 seconds, or for 30. If that gained nothing, it does not try again for 10 minutes. Pacing by the laggard's own rate was rejected: one slow machine would then slow every shard that it has.
- **Its cost:** half the shard's writes meanwhile, and up to half a second for each proposal. On three real nodes at 40,000 events a second, one node was given a slowly rising share of a core. The others kept
  their rate while it was slow, ran at 20,000 for 15 seconds once it nearly kept pace, and it was then `up`. Every write got 200, within 0.42 seconds while paced.
- **Still open:** a slower voter is not waited for. Nor is one that has yet to reach the entries of this leader's term, or of the last 8 minutes.
- **Tests:** `LaggingReplicaTest`. `andWhileTheyComeTwiceAsFast` is expected to fail.

## Settled

A machine that is too slow cannot both keep its replica and leave the others their rate. So there are now two cases:

- **Another follower keeps up.** `LagWatch` names a voter that was about 8 seconds behind a minute ago and has gained nothing since, and the planner moves that replica.
  The node gets no new ones for half an hour. A plain limit on the lag was rejected: a large shard replays for minutes after a restart, and would be copied every time.
  With no node to move it to, it stays `recovering` while two replicas serve.
- **None does.** The leader is then the only replica that could serve, so `Pacer` lowers the writes to half of the best follower's rate, with up to 2 seconds for each.
  One that applies under a tenth of the writes counts as stuck, and is not waited for.

`andWhileTheyComeTwiceAsFast` asked for the pacing in the first case too, which would let one machine slow all its shards. It is replaced by
`andWhileTheyComeTwiceAsFastIfNoOtherFollowerCouldTakeOver`, with the same rates and 90 seconds from the other follower's death,
`otherwiseItsLeaderNamesItForReplacementUntilItRecovers`, and `PlannerTest.aLaggardLosesOneReplicaAtATimeAndGetsNoneBack`. Neither case has been run on real nodes.

A replica under a tenth of the writes' rate is still not waited for (`evenWithASixteenthOfTheirSpeed` is expected to fail). It could be, but the pace would then refuse over 96% of the shard's writes for as long as
one sick machine ran, where its death would cost none.

In one rolling restart on real nodes, `Pacer` slowed a shard for a node 14 seconds after its start, and writes waited 5 seconds. It now leaves out nodes that are still loading. That restart was not run again.
