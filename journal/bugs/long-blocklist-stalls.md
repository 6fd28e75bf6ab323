# Links to addresses that were blocked by hash stalled a tenant

- **Found by** a model testing the rules.
- **It showed** as 50 s without an answer, for 10,000 links against a million blocked hashes.
- **Cause:** each address replaced its hash in place, and moved the rest of the list.
- **Fix:** addresses are appended to a second list, which is searched when an entry is shown or stored.
- **Test:** `BoundedCostTest.addressesFromALongListOfBlockedHashesCostAboutWhatTheHashesDo`.
