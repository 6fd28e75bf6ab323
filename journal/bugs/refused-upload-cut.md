# A refused upload was cut off before its sender saw why

- **Found by** a model testing the guards.
- **It showed** as a broken pipe in place of 413, for a client that reads only after sending.
- **Cause:** the rest of a refused body got 10 seconds in all.
- **Fix:** it gets the time of any body, as long as it keeps up the least rate.
- **Test:** `HttpListenerTest.aRefusedBodyThatKeepsUpItsRateIsReadToItsEnd`.
