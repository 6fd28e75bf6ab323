# A retry holds a person's own browser once her login has had many held pairs

- **Found by** a model checking its record of requests against the promises, once in 1.5 million random events.
- **It shows** when a blocked login gets over 8 KiB of held partners, which is about 450 of the usual length. A `retry` of its cut browser is then held as `shared`, though that piece has her very email.
- **Cause:** a hub's list of partners is dropped at that size. Her login still knows that it waits for an email, but not for which, so her own passes for a rival.
- **Failed attempt:** with no list, any email counted as hers. That merged her with somebody else who had used the browser (`RejoinTest.butNotWithSomebodyElsesEmail`), which is worse.
- **What it would take:** a second list in the stored record, of the cut logins and emails alone. That was not built.
- **Test,** expected to fail: `RejoinTest.herBrowserComesBackAfterHerLoginHasHadManyHeldPairs`.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed: a cut pair carries its own flag, so no list of partners is needed (`blocks.txt`).
