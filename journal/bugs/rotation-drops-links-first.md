# `rotate` fails calls if new connections are slow

- **Found by** a model testing upgrades and `rotate`.
- **It shows** when a peer connection takes 3 seconds to set up: 10 to 16 of 85 writes failed. With 1.2 seconds none did.
- **Cause:** an outdated connection says goodbye within 2 seconds, and only then is its successor dialed.
- **Open.** Dialing first is untried. It must keep the 7 seconds within which an old connection ends, and cover the connections that loops share.
- **Test:** `OutdatedConnectionTest.itCarriesMessagesWhileItsSuccessorTakesThreeSecondsToOpen`, which is expected to fail.
