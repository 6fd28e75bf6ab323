# A lookup missed an identifier that existed at its `as_of`

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** when an empty tenant's `hashed_emails` changed, and its first link was saved, during a lookup.
- **Cause:** the lookup was normalised by the policy from before, and nothing checked that.
- **Fix:** a read whose spelling was not final asks for it again afterwards, and is repeated if it differs.
- **Cost:** one more round trip for a lookup in an empty tenant.
- **Test:** `ReadPositionsTest.aLookupIsMadeAgainIfAnEmptyTenantsSpellingHasChangedMeanwhile`.
