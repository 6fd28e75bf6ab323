# An undated write outlived a pause of its node

- **Found by** models pausing nodes.
- **It showed** in two ways. A `block` that lay behind half a second of other requests was saved after the `unblock` that its client had sent on giving up. So were 58 of 60 after two pauses of 5 seconds.
- **Cause:** a node aged only the requests that it read within half a second of the end of its last standstill, and only by that one.
- **Fix:** a connection's requests count as having waited since its input last ran empty. A standstill that begins within that half second continues the one before.
- **Cost:** one reading of the clock for each read from a socket. A client whose pipeline never runs empty gets one 503 after a standstill, and connects again.
- **Tests:** `GivenUpCallsTest.evenBehindARequestThatTakesLongerThanTheBacklog`, `StandstillsTest`.
