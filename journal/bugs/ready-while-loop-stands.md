# A node whose loop stood still stayed ready

- **Found by** a model that froze a node's volume.
- **It showed** as 200 from `/readyz`, while every call took 17 seconds.
- **Cause:** readiness is worked out on the loop, and small requests move to the loop, where their timers are too.
- **Fix:** the loop shows a pulse. Without it `/readyz` gives 503 after 1.5 seconds, and no connection moves there. Connections that are on the loop already still wait for it.
- **Test:** `StrainedClusterTest.aNodeWhoseLoopStandsStillIsNotReadyAndKeepsToItsTimeLimits`.
