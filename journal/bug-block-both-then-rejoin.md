# A block and rejoin of both login and email can give her a stranger's email (open)

- **Found by** a model testing the rules, with a fuzzer and then a script. Release 0.3.0 has it too.
- **How it showed.** Ann's login and email met only on her tablet, where Bob's email was held. After `block` and `unblock --rejoin` of both, with no event in between, her login had Bob's email and not her own. A block of her login alone is safe.
- **Cause.** With both gone her piece is a bare tablet, which [waits for nobody](bug-block-hands-person-to-stranger.md). Repair links Bob's email with it. The rejoin links her login to that profile, and then holds her email as `shared`.
- **No fix has been tried.** The piece could wait when one block cuts both a login and an email from it. But the browsers of a placeholder login with a placeholder email look alike and must stay free, so `PersonalTies` would have to tell them apart, perhaps by their number. It is a change of the rules, and so of both models.
- **Test.** `RejoinTest.aBlockOfBothHerLoginAndEmailGivesHerNobodyElsesEmail`, expected to fail.
