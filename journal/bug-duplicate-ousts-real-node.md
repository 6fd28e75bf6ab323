# A duplicate process could take the real node down with it

- **Found by** a model reading `NodeIdClaims`, and shown on real sockets.
- **It showed** as the real node being turned away, by a peer whose connection to it had broken and which the duplicate had called meanwhile.
- **Cause:** a peer gives the ID of a failed holder to the next claimant, for good. A process that had been turned away went on claiming until it had exited.
- **Fix:** it makes no more claims. No cost.
- **Still open:** a duplicate that meets that peer first, and is turned away elsewhere afterwards. The peer cannot tell it from a replacement that has made promises, which the old process must not undo. The node exits, and joins again at its next start. Nothing is lost.
- **Tests:** `GatekeeperTest.aProcessThatWasTurnedAwayOustsNobodyElsewhere`, and the one after it, which is expected to fail.
