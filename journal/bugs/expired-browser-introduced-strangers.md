# A shared browser introduced strangers after its expiry

- **Found by** a model reading the rules.
- **It showed** in a test: a browser that two logins had shared expired, returned, and joined a third login with a guest's email.
- **Cause:** an identifier's history went with it.
- **Fix:** a weak identifier that had met two logins, emails or phones leaves a hash at the home, and is contested when it returns.
- **Cost:** one entry for ever for each such identifier, and a lookup for each new personal pair of a tenant with removals.
- **Still open:** a browser that had met one person starts afresh. A record for each of those would grow for ever, which expiry is there to prevent.
- **Test:** `UnknownHistoryTest.aSharedBrowserIntroducesNobodyAfterItsExpiry`, and the comparison with the model.
