# After a rejoin, a stranger could take the place of a claim that the block held back

- **Found by** a model testing [what a block keeps](block-hands-person-to-stranger.md), by comparing random households with 0.3.0. It was most of the 8 in 8,000 that only the new rules merged.
- **It showed** when Ann has an email and a phone but no login, her email is blocked, and she signs in on her tablet. That pair is held as `shared`. After the rejoin Bob signs in there, and gets her email and phone. It is the same with a blocked login and a first email.
- **Cause:** a waiting piece holds back every claim, since it cannot tell hers from a stranger's. The pair names no blocked identifier, so no rejoin tries it, and nothing records that it came first.
- **Failed attempt:** queueing the piece for repair when a retry brings it back. That linked Ann's claim. But it just as well linked Bob's, if he was the one who signed in during the block, which is the merge that the wait is there to prevent.
- **Fix:** the first such claim *reserves* both its ends, which count it. Their profiles refuse other people's weak pairs until it is linked or retracted. It is not linked by the rejoin, so a stranger's first claim gains nothing. A claim that brings the blocked type reserves nothing, since it would have been held without the block too.
- **Cost:** a bit in the pair's record, and two bytes at each end. If the claim was a stranger's, neither of the two can gain a login or an email by a browser alone until it is retracted. A salvage [once lost it](salvage-loses-reservation.md).
- **Compared** in 5,000 of `HouseholdsTest`'s households, with the fixes of [a block of both](block-both-then-rejoin.md), [her new phone](block-hands-person-to-stranger.md) and [an email's rejoin](rejoin-leaves-split.md). These are the households that are merged, and split, only because of the block and rejoin:

  | Blocked | 0.3.0's rules, with today's repair | Before | After |
  |---|---|---|---|
  | Her login | 737, 605 | 136, 150 | 81, 113 |
  | Her email | 189, 124 | 28, 43 | 20, 39 |
  | Both | 1,185, 1,045 | 278, 271 | 130, 266 |

  Six of the last column's merges do not happen under 0.3.0's rules, down from 16.
- **Tests:** `WaitingPiecesTest.herSignInDuringTheBlockOfHerEmailKeepsHerPlaceAfterTheRejoin` and the four after it, and `RulesAgainstModelTest.householdsAroundBlocks`. `andAStrangersDoesNotTakeIt` is what the attempt broke.
