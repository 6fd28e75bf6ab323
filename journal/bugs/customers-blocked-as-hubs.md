# Customers were blocked as hubs, against the manual

- **Found by** a model testing the core.
- **It showed** for two confirmed emails, for invitations by phone, for 1,001 aliases, for nine cookies a day or one without a login, and for one phone that expired and returned 20 times.
- **Cause:** `HubDetector` wanted exactly one confirmed partner of the crowd's type. `PartnerRate` counted aliases, set all partners against nine tenths of their span, and knew only logins and emails. An expiry left its count behind.
- **Fix:** up to five confirmed emails spare her, also from a crowd of phones unless she has over five cards. Aliases raise no suspicion. The span needed is 85%, for anybody with more than browsers. An expired phone is taken off counts above two.
- **Cost:** a till with up to five confirmed customers is spared, and so is a placeholder phone or card that gains only a few cookies a day. The clerk's scenario now needs six confirmed emails, and the checker demands no block by size of a profile with more than browsers.
- **Tests:** `hubs.txt` and `HubRateTest`.
- **The first fix** spared a till that had confirmed its email and took phones and cards, which a model testing it found.
