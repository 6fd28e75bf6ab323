# With no majority of clocks, an erasure got 503 and an SDK's bad request got no answer

- **Found by** a model reading the code, and one testing known issues on real nodes.
- **It showed** when the nodes' clocks were 10 seconds apart. A dated `erase`, `unlink` or `block` was refused, against the guarantees, and a Segment body that was no JSON was never answered.
- **Cause:** both asked for the agreed time, which throws while there is none. The second did so in a listener that runs before the answer is sent.
- **Fix:** the time of receipt falls back to the machine's clock and is then unsure, as it already was for an unconfirmed clock. An unsure time dates nothing in the log.
- **Left:** any other exception in that listener would still leave its request unanswered. None is known.
- **Tests:** `StrainedClusterTest.norDoesAnErasureWhoseTimeHasPassed`, `norDoesTheRefusalOfAnSdksBody`.
