# After a rejoin, a stranger can take the place of a claim that the block held back (open)

- **Found by** a model testing [what a block keeps](bug-block-hands-person-to-stranger.md), by comparing random households with 0.3.0. It was most of the 8 in 8,000 that only the new rules merged.
- **It shows** when Ann has an email and a phone but no login, her email is blocked, and she signs in on her tablet. That pair is held as `shared`. After the rejoin Bob signs in there, and gets her email and phone. It is the same with a blocked login and a first email.
- **Cause:** a waiting piece holds back every claim, since it cannot tell hers from a stranger's. The pair names no blocked identifier, so no rejoin tries it, and nothing records that it came first.
- **Failed attempt:** queueing the piece for repair when a retry brings it back. That linked Ann's claim. But it just as well linked Bob's, if he was the one who signed in during the block, which is the merge that the wait is there to prevent.
- **Left to try:** counting on a browser the claims that a wait held back, and holding other people's while there is one. That merges nobody, but needs a new count in the profile record.
- **Not undone:** without the wait, 812 of 1,000 blocked households were merged.
- **Test:** `RejoinTest.herSignInDuringTheBlockOfHerEmailKeepsHerPlaceAfterTheRejoin`, which is expected to fail. `andAStrangersDoesNotTakeIt` is what the attempt broke.
