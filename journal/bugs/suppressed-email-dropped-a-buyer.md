# A suppressed email drops a buyer's link

- **Found by** a model testing erasure.
- **It shows** as `erased`, and no profile, for a login and cookie that came with a gift to a suppressed person.
- **Cause:** any suppressed login or email takes its link along.
- **Failed attempt:** an email spared one login and browsers, if the link was newer than the erasure. That agreed with the model, but failed `ErasureCallsTest.aWriteKeyNeitherErasesNorLearnsOfASuppression`. Her own sign-in is the same event, so a person who had asked to stay out got a profile. It was undone.
- **Test:** `OpenRemovalIssuesTest.aBuyerWhoNamesASuppressedEmailGetsHisProfile`, expected to fail.
