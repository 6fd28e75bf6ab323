# A node confirmed a revocation that it had not saved

- **Found by** a model reading the code.
- **It showed** in a seeded test: `revoke` named no node, though one's disk took no writes. After a restart with no peer that knew, that node would accept the key again.
- **Cause:** it shared its answer with the news of a new tenant, which a failing disk must not hold up.
- **Fix:** the node still drops the key at once, but fails the call, and so is named as unconfirmed.
- **Cost:** `keys revoke` exits with 1 while a node's disk is full or failing.
- **Test:** `RevocationTest.aNodeThatCannotSaveTheRevocationIsNamedUntilItHas`.
