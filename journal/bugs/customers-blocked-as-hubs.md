# Customers were blocked as hubs, against the manual (partly open)

- **Found by** a model testing the core.
- **It showed** for 1,001 aliases, for nine cookies a day, and for one phone that expired and returned 20 times. It still does for two confirmed
  emails, for invitations by phone, and for a cookie a day without a login or email.
- **Cause:** `PartnerRate` counted aliases, and set all partners against nine tenths of their span. An expiry left its count behind.
  `HubDetector` wants exactly one confirmed partner of the crowd's type, and the rate is asked only for logins and emails.
- **Fix:** aliases raise no suspicion, the span needed is 85%, and an expired phone is taken off counts above two.
- **Cost:** a placeholder login with ten visitors a day is spared. The checker demands no block by size of an identifier that has aliases.
- **Tests:** `hubs.txt` and `HubRateTest`, which has the three open cases as expected to fail.
- **Two attempts at those failed.** The first let up to five confirmed emails spare a login, also from a crowd of phones. A model testing it
  showed a till that had confirmed its own address, and kept 40 customers' cards in one profile. The second asked for at most five cards, and
  another model did the same with cookies. Each turned a split into a wrong merge, so both were undone, and so was the sparing of slow phones and cards.
