# A revocation whose answer was lost was reported as "no such key"

- **Found by** a model reading the code, as a lead.
- **How it showed.** `keys revoke` and Java's `Keys.revoke` sent the call again, got 404, and failed. The key was revoked, and the nodes that might still accept it were never named.
- **Cause.** The call looked only among the keys that work.
- **Fix.** It also looks among the revoked ones, which the catalog keeps anyway, and asks every node again. The client alone could not have mended it: a 404 does not say whether the key ever existed.
- **Cost.** Revoking a revoked key is no error, whichever tenant it belonged to. A key that revokes itself still gets 401 the second time.
- **Test.** `RevocationTest.aRevocationWhoseAnswerWasLostCanBeRepeatedAnywhere`.
