# `unblock --rejoin` miscounts if the answer to its retries is lost (open)

- **Found by** a model testing the [fix for a lost answer to the unblock](bug-rejoin-lost-answer.md).
- **How it showed.** The command printed `"rejoined": 0, "not_rejoined": 7`, though all 7 pairs were linked again. The graph is right, but an operator may go on to `release` pairs.
- **Cause.** `Rejoin` counts the retries whose status is `applied`. Those of the client's second attempt are `duplicate`, whatever the first did.
- **No fix has been tried.** After a duplicate, the command could read the held pairs again and count by what is still held. A pair that was retracted meanwhile is not held either, so it would also have to see that the ends share a profile.
- **Test.** `RejoinCommandTest.countsAPairAsRejoinedThoughTheAnswerToItsRetryIsLost`, expected to fail.
