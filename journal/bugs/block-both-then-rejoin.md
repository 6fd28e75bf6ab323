# A block and rejoin of both login and email could give her a stranger's email

- **Found by** a model testing the rules, with a fuzzer and then a script. Release 0.3.0 has it too.
- **How it showed.** Ann's login and email met only on her tablet, where Bob's email was held. After `block` and `unblock --rejoin` of both, with no event in between, her login had Bob's email and not her own. A block of her login alone is safe.
- **Cause.** With both gone her piece is a bare tablet, which [waits for nobody](block-hands-person-to-stranger.md). Repair links Bob's email with it. The rejoin links her login to that profile, and then holds her email as `shared`.
- **Fix.** What waits for her login counts as personal when her email is blocked, and the other way round. Bare browsers wait if they were cut from both. The second must have at most five links, which leaves free the browsers on which two placeholders met.
- **The same by another way,** which `HouseholdsTest` found. If login and email were linked with each other, the bare tablet went to Bob. A rejoin of her login alone then took it back with his email, and that of her email completed the merge. A cut pair is now held as `shared` if it brings the type that the profile still waits for.
- **Cost.** Up to five browsers of two placeholders wait, and need a `release`.
- **Tests.** `WaitingPiecesTest.aBlockOfBothHerLoginAndEmailGivesHerNobodyElsesEmail` and `theBrowsersOnWhichTwoPlaceholdersMetStayFree`, and `RejoinTest.aLoginAndEmailThatComeBackOneByOneBringNobodyElse`.
