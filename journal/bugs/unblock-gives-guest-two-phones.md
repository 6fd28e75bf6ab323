# An unblock gave a guest two unconfirmed phones

- **Found by** a model following other testers' leads.
- **It showed** after a block and an unblock of her phone. Repair had linked a held second one meanwhile, and the cut pair returned without confirmation.
- **Cause:** only a login kept the place of a phone that was away.
- **Fix:** a profile whose email has a cut phone takes no other unconfirmed.
- **Cost:** the first guest who gave a placeholder phone must confirm her real one.
- **Tests:** `first-claims.txt`.
