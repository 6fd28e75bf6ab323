# A Segment event with only an alias was counted as saved

- **Found by** a model testing the clients.
- **It showed** as `"saved": 1` and an empty list of refusals, although the tenant had refused the link.
- **Cause:** the answer counted only the parser's refusals, and this one comes from the rules.
- **Fix:** it is counted and listed, without its ID. The status stays 200, as for any event that names nobody.
- **Tests:** `AliasCallsTest.anSdksEventWithOnlyAnAliasIsCountedAndListedAsRefused`.
