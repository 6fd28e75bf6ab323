# A gift replaced a first email or phone that had come indirectly

- **Found by** a model comparing the rules with a reference model.
- **It showed** when her first phone had come with her email, or her first email with her card, and was then blocked, unlinked or erased. The next unconfirmed one joined her.
- **Cause:** a login counted only the values that it had named.
- **Fix:** an email is held unless it is the login's match. Before any cut, a login that has a phone and has named none is marked, and so are its phones, which may return.
- **Cost:** such a profile no longer takes the quick path for plain links. Marking the login when the phone comes would have cost that for all of them, and missed earlier editions' profiles.
- **Tests:** `first-claims.txt`.
