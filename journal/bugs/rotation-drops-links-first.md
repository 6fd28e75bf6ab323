# `rotate` fails calls if new connections are slow

- **Found by** a model testing upgrades and `rotate`.
- **It shows** when a peer connection takes 3 seconds to set up: 10 to 16 of 85 writes failed. With 1.2 seconds none did.
- **Cause:** an outdated connection says goodbye within 2 seconds, and only then is its successor dialed.
- **Fix:** the successor is dialed first. The old connection says goodbye once that has opened or failed, and after 5.5 seconds in any case, so it still ends within 7. One with a dropped secret ends at once, as before.
- **Cost:** a pair of nodes briefly has two connections. Calls can still wait if a connection takes over 3.5 seconds to open.
- **Changed test:** `aConnectedPeerWithOnlyADroppedCredentialIsCutOffUntilItHasTheNew` sent only until the peer listed a problem, which the successor's handshake now causes earlier. It sends until the node is also reported unreachable.
- **Tests:** `PeerCredentialsTest.theyCarryMessagesWhileTheirSuccessorsOpen` and `OutdatedConnectionTest.itCarriesMessagesWhileItsSuccessorTakesThreeSecondsToOpen`.
