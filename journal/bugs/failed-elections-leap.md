# Failed elections made positions leap, and the manual did not say so

- **Found by** a model reading `Doubt`.
- **It shows** as a leap of positions and profile IDs with no reboot. Nothing is lost or given out twice.
- **Cause:** a doubt is kept as a gap of 16 terms, which survives any restart and reaches every later leader. Failed elections leave the same gap.
- **Fix:** the manual says it. The behaviour stays, since a needless leap is harmless and a missed one is not.
- **Test:** `DoubtTest.manyFailedElectionsAreToldTooAndLoseNothing`.
