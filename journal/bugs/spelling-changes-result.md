# A policy that named `email_sha256` told an address from its hash

- **Found by** a model following other testers' leads.
- **It showed** when the same links were applied as addresses and held as hashes.
- **Cause:** limits and weak types went by the stored type, which changes when the address comes.
- **Fix:** under `hashed_emails`, that name in a policy means `email`.
- **Rejected:** refusing such a policy, which would not help the tenants that have one.
- **Cost:** those tenants hold pairs of addresses that they linked before.
- **Test:** `EmailSpellingsTest.aPolicyThatNamesTheHashesTypeTreatsBothSpellingsAlike`.
