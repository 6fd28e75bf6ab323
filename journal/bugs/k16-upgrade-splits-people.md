# The upgrade from 0.2.0 split people whose clicks carried a hash

- **Found by** a model reproducing the known issues.
- **It showed** as 100 of 100 people split after the upgrade, and none before.
- **Cause:** a hash counted as an email also where it could not be its address, so `shared` saw two people.
- **Fix:** without `hashed_emails`, the limits compare the two profiles' emails by their hashes. A profile whose emails the other all has brings none. In the simulated shop such a tenant has 12.4% of people split where it had 78.8%, and no more merged.
- **Cost:** such a tenant reads both profiles' emails when a pair would join two that have some. Profiles with over 64 emails are only counted.
- **Test:** `EmailSpellingsTest`, the first three, and `EmailRulesTest.withoutThePolicyTheyAreTwoIdentifiersButOneEmail`.
