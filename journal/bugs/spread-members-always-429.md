# A spread tenant's long read got 429 on an idle cluster

- **Found by** a model testing the limits on requests.
- **It showed** for members of 1,000 people, and (`held-page-never-comes`) for a page of `held`.
- **Cause:** each part was metered alone, so the first parts had the later ones refused, and the read began again.
- **Fix:** parts wait in line for the rest that the tenant owes.
- **Test:** `LargeAnswersTest.theFirstPartsOfASpreadTenantsReadDoNotGetItsLaterOnesRefused`.
