# A stranger at an old route's address failed calls for good

- **Found by** a model testing the Java client.
- **How it showed.** Another cluster's node came up at a dead node's address, and the Kafka source exited, saying that its key was revoked. A node whose certificate does not name its advertised host did the same, as a model testing the clients over TLS showed (`tls-route-not-in-certificate`).
- **Cause.** A rejection was final whoever gave it.
- **Fix.** From an address that only the routes name, such a rejection counts as no answer. A key that really is revoked costs a few more attempts, and a client without retries first sees it as a temporary failure.
- **Test.** `RoutingTest.aStrangerAtAnOldRoutesAddressCostsOnlyAHop`.
