# A node that had not joined took a revoked key

- **Found by** a model testing the operator's tools.
- **It showed** as reads for 3 seconds after a revocation that named no unconfirmed node, through a new node that reached its seeds but not the control group.
- **Cause:** a revocation goes to the nodes that the directory lists, and only a retired node distrusted its copy of the keys.
- **Fix:** a node that its own copy does not list asks the control group about every key too.
- **Cost:** such a node answers 503 to tenants' keys until it has joined.
- **Test:** `RevocationTest.aNewNodeThatHasNotReachedTheControlGroupDoesNotTrustItsCopy`.
