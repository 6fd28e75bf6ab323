# A link that was resent under its ID acted again

- **Found by** a model testing the rules.
- **It showed** with a new `ts` and the same `id`. It undid a `hold`, merged a held guest after a change of policy, and brought back an expired cookie.
- **Cause:** the recent IDs were asked only beside retractions and floors.
- **Fix:** `News` asks them before a link tries a held pair, or creates what a removal may have taken. Each ID also says whether it came confirmed, so a first confirmation still counts.
- **Cost:** a link with an `id` that repeats a held pair takes 10 µs in place of 4, and 22 while the tenant is doubling. [The seventh edition](../seventh-edition.md) has the first attempt, which cost far more.
- **Tests:** `RedeliveryPropertiesTest`, and `LookalikeEventsTest.norDoesOneBringAnExpiredCookieBackWhereverInALapItCame`.
