# A shared card handed her phone to its holder

- **Found by** a model comparing the rules with a reference model.
- **It showed** when one link named Ada's login, a phone that was held from her, and a card that was Bob's. The phone joined Bob.
- **Cause:** the rules looked for a held phone only at a pair's second end, and a phone sorts before a card. A second phone was not flagged at all.
- **Fix:** they ask the profile's phone, at either end. And a pair of an email or phone with somebody else's card is in doubt if the same link's subject is held from it.
- **Cost:** in 20,000 dense random stories without blocks or holds, the edition splits more than the reference model in 29, mostly for this.
- **Tests:** `first-claims.txt`.
