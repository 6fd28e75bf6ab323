# `unblock --rejoin` miscounted if the answer to its retries was lost

- **Found by** a model testing the [fix for a lost answer to the unblock](rejoin-lost-answer.md).
- **How it showed.** The command printed `"rejoined": 0, "not_rejoined": 7`, though all 7 pairs were linked again. The graph was right, but an operator might go on to `release` pairs.
- **Cause.** `Rejoin` counted the retries whose status is `applied`. Those of the client's second attempt are `duplicate`, whatever the first did.
- **Fix.** After a duplicate, `explain` tells whether the pair is linked. The console counted in that way already.
- **Cost.** One read for each pair of a request that was sent twice, which has up to 1,000.
- **Test.** `RejoinCommandTest.countsAPairAsRejoinedThoughTheAnswerToItsRetryIsLost`.
