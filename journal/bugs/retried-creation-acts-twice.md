# A retried creation acts twice (open)

- **Found by** a model reading the clients, after [retries were kept from a tenant's successor](retry-reaches-successor.md). Neither case has been shown on real nodes.
- **A key.** If the answer to a creation is lost, the client asks again and gets a second key. The first stays valid and listed, though its secret reached no caller. Nothing in the request lets a node know the repeat.
- **A tenant.** If the answer to the `PUT` that created it is lost, and somebody deletes it before the retry, the retry makes an empty tenant of that name. There was no ID to name, and each attempt has a fresh `sent_at`. A `PUT` without fields never names one.
- **Not attempted.** Giving up after a doubtful attempt would fail creations whenever a cluster is starting. Both need a token in the request that the control group remembers.
- **Tests:** both cases of `RetriedCreationTest` are expected to fail. They run the Java client against a stub.
