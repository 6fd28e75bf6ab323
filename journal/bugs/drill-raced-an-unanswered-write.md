# A drill took a late write for a difference from the model

- **Found by** drill seed 9900093.
- **It showed** as a profile that the model did not have.
- **Cause:** the simulator's check. A write whose gateway was killed landed about 100 ms later, between the lookup of the markers and the export. The promises allow that.
- **Fix:** `Households` looks the markers up again after the export, and repeats its reads if an unanswered write has appeared. An acknowledged one that appears late still fails.
- **Test:** none of its own. The seed passes, but the added reads also change its timing. The cause was seen in its trace.
