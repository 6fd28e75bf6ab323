# A duplicate process could take the real node down with it

- **Found by** a model reading `NodeIdClaims`, and shown on real sockets.
- **It showed** as the real node being turned away, by a peer whose connection to it had broken and which the duplicate had called meanwhile.
- **Cause:** a peer gives the ID of a failed holder to the next claimant, for good. A process that had been turned away went on claiming until it had exited.
- **Fix:** it makes no more claims. No cost.
- **Second fix,** for a duplicate that meets that peer first and is turned away elsewhere afterwards. The peer that decides tells the winner, which names
  the loser in its handshakes. Other peers give the ID back once the loser has gone. For a new holder's first 5 seconds they turn nobody away, so that this news can come.
  If the duplicate made promises there, the peer knows its run, and the node gives up its proof as after a restart.
- **Rejected:** letting the node count the pings that it has answered. One that wakes from a pause answers a ping that it has already lost by.
- **Cost:** a list in the handshake. A replaced process that wakes at once exits up to 5 seconds later.
- **Not a bug:** if no peer that the duplicate meets can reach the node, the duplicate is its replacement.
- **Tests:** `GatekeeperTest.aProcessThatWasTurnedAwayOustsNobodyElsewhere` and `norDoesOneThatIsTurnedAwayLater`.

**Still open: both can exit.** A model testing restores cut the node from one peer, and the duplicate from the other, for 13 seconds. Both exited in 2 of 2 runs,
and in 0 of 6 with cuts of 4 to 9 seconds. It also happened once after a 4-second pause of the node. Nothing was lost. Each peer turns away a different process:
`NodeIdClaims.contest` gives the ID back only if the verdict against the duplicate has reached the node first. No further fix has been tried.
`NodeIdClaimsTest.peersThatMetDifferentProcessesDoNotTurnBothAway` shows the two verdicts, and is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). A process that is turned away gives up its proof, waits for a random time and claims again, so one of the two comes back. `GatekeeperTest.ofTwoProcessesThatWereBothTurnedAwayOneComesBack`.

A duplicate that comes during the node's restart [looks like its replacement](../disks-that-look-alike.md). `NodeIdClaimsTest.aNodeKeepsItsIdFromADuplicateThatComesDuringItsRestart` is expected to fail.
