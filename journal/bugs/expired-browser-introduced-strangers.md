# A shared browser introduced strangers after its expiry

- **Found by** a model reading the rules.
- **It showed** in a test: a browser that two logins had shared expired, returned, and joined a third login with a guest's email.
- **Cause:** an identifier's history went with it.
- **Fix:** a weak identifier that had met a login, an email or a phone leaves a hash at the home, and is contested when it returns. At first that took two of one type, as it still does where `weak_joins` allows no introductions.
- **Cost:** one entry for ever for each such identifier, and a lookup for each new personal pair of a tenant with removals. In `ExpiryTest`'s month of churn an entry took 49 bytes, and a live identifier 138. So expiry slows the growth from identified browsers to about a third, and no longer ends it. A browser that returns to its own user introduces nobody either.
- **Rejected:** a filter of fixed size. Once full it would forbid every introduction.
- **Test:** `UnknownHistoryTest.aUsedBrowserIntroducesNobodyAfterItsExpiry`, and the comparison with the model.
