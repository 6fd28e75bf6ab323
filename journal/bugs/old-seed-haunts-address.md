# A decommissioned seed was called for ever

**Found by** a model testing the control plane, which gave the seed's address to a new node. Every node listed a `handshake`
problem.

**Cause.** Seeds counted as nodes even when retired, and were asked for the time.

**Fix.** Retired seeds are left out.

**Test.** `AlarmsTest.aSeedThatHasLeftIsNotCalledAgain`.
