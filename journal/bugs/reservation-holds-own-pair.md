# A reservation kept its own two profiles apart

- **Found by** a model testing [reservations](rejoin-leaves-room-for-stranger.md). No release has it.
- **How it showed.** Ann first signed in on her laptop while her email was blocked. After the rejoin, her sign-ins on her mobile and with her phone were all held as `shared`.
- **Cause.** A member counted its reservations, but did not know for whom they were.
- **Attempt, undone.** [Its list of held partners says so](rejoin-takes-her-own-for-a-rival.md). A reservation held no pair between its own two profiles, since its own pair's next link would make the same merge.
- **Why it was undone.** If the first claim was a stranger's, any of his pairs with her profile linked after the rejoin, where only that one did. Nothing tells his claim from hers, and a wrong merge is worse than a split.
- **Compared** in the promise check's model, without repair, on 30,000 random households with up to six blocks and some plain unblocks. The attempt and the fix of the rivals together made 380 fewer splits and 13 more merges. Of the 17 that only they merge, 14 merge without the blocks too. The rivals' fix alone made no such merge as the other three in 40,000.
- **Still open.** Without the attempt, `HouseholdsTest` splits 42, 17 and 71 households instead of 38, 16 and 68. One part stays: once the two are one profile, the reservation holds nothing.
- **No rule mends a first claim's split without a wrong merge.** `sheJoinsByAnotherPairToo` and `aStrangerWithTheFirstClaimDoesNotLinkByAnotherPair` send the same block, claim and rejoin, and then the same link with her phone, with only the login's name changed. They need opposite answers.
- **Tests.** `WaitingPiecesTest.aStrangerWithTheFirstClaimDoesNotLinkByAnotherPair`. The two after it show the split and are expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed: there are no reservations (`blocks.txt`).
