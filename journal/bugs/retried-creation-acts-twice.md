# A retried creation acts twice

- **Found by** a model reading the clients, after [retries were kept from a tenant's successor](retry-reaches-successor.md).
- **A key.** If the answer to a creation is lost, the client asks again and gets a second key. The first stays valid and listed, though its secret reached no caller. Nothing in the request lets a node know the repeat.
- **A tenant.** If the answer to the `PUT` that created it is lost, and somebody deletes it before the retry, the retry makes an empty tenant of that name. There was no ID to name, and each attempt has a fresh `sent_at`. A `PUT` without fields never names one.
- **Rejected:** giving up after a doubtful attempt would fail creations whenever a cluster is starting.
- **Fix:** a key is derived from the request's ID, and a retried `PUT` names the last deletion that its first attempt knew of. [The design](../retries-and-names.md) has the options.
- **Tests:** `RetriedCallsTest.aKeyIsMadeOnce` and `aTenantThatWasDeletedMeanwhileIsNotMadeAgain`, and their twins in Python, on real nodes. They replace two that counted a stub's requests, which only giving up could pass.
