# Repair merged a gift's recipient into the buyer

- **Found by** a model testing the rules.
- **It showed** when a buyer lost her own address after an order that named her login, her cookie and a friend's email.
- **Cause:** only the login's pair was `unconfirmed`. The cookie's was `shared`, and nothing recorded that it was as doubtful.
- **Fix:** a held pair keeps a `Trust`. Every held pair with an email that its event offers as a second one is doubted, and neither repair nor a retry links it. Such an email does not join the event's other identifiers either, as it did on a borrowed browser. A mark of 0, or in seconds, has no day for a later link to differ from.
- **Rejected:** doubting every email that meets a login's cookie, since guests at a kiosk would stay split after its block.
- **Cost:** an own address that was doubted needs a confirmation or another day's link, even after the first address has gone. Pairs with an email that an earlier release held are not repaired until they are claimed again. The simulated shop's figures did not move.
- **Test:** `SecondEmailTest`, the first five.
