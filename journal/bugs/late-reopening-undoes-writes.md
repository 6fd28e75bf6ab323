# A second reopening that returned late undid acknowledged writes

- **Found by** a model testing restores, by reading [the fix for two reopenings](restore-reopens-twice.md). It was shown in the simulated cluster, and then on real nodes by pausing each heir as it began.
- **It showed** when a was cut off while it reopened, and `accept-loss --gone a` had b reopen too. Then b was paused or cut off, a returned, and a and c served. If b returned, even a minute later, at a moment without a leader, it was elected, and every write since the restore was gone.
- **Cause:** the later reopening outranks every log of the earlier one, and only a leader's word made it give up. To c, its new writes looked like the entries whose loss was accepted.
- **Fix:** a reopening writes its checkpoint only once the survivors have pledged. A survivor does so if its log is the one that was counted and it knows no later term. It votes for the heir, marks its replica as old and starts a new roll call, which only that heir's reopening releases. So b either finds that c has gone on and gives up, or has kept c from serving with a.
- **Rejected:** pledging at the start, which would hold up a rival for as long as the heir takes to apply its log. And a new term alone, which the earlier history simply learns and passes.
- **Cost:** two new messages, and a round trip with a sync for each reopening; a second more if a survivor has just died. If the heir dies between the pledges and its first follower, the shard needs another `accept-loss`. No stored format changed.
- **Tests:** `SlowReopeningTest.norOneThatReturnsWhileThereIsNone`, `aRivalThatHasFinishedUnseenKeepsTheFirstFromServing` and `andIsOutrankedOnceItIsNamedAsGoneToo`. `RivalReopeningsTest` strikes one heir after another at random. It failed 337 of 1,000 seeds before the fix, and none of 3,000 after it.
