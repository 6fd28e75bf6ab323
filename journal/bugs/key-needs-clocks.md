# Making a key got 503 while no clocks agreed

- **Found by** a model reading its own fix for clocks.
- **It showed** as 503 for a new key when three nodes had three different times. The last step of `tenant recover` had the same need.
- **Cause:** both asked for the agreed time, which only events need. A key's time is a label, and a leap is safe by any clock that runs.
- **Fix:** they fall back on the machine's own clock, as a `PUT` does.
- **Test:** `ClockZonesTest.aKeyIsMadeThoughNoClocksAgree`.

A related lead did not hold: a restore with one fast clock does not outrank a later restore, since a reopening goes by the agreed time.
`ControlLossTest.aRestoreOnAFastClockDoesNotOutrankALaterOne` passed unchanged. With most clocks fast it would.
