# One lookup held an HTTP thread for 6 seconds

- **Found by** a model testing the guards.
- **It showed** with 1,000 identifiers of 2,040 combining marks each.
- **Cause:** NFC sorts marks in quadratic time, and lookups of any size were normalised on the HTTP thread.
- **Fix:** a value with over 512 marks is too long whatever NFC makes of it, and is refused first. Lookups of over 256 KiB go to a parser thread of their own.
- **Test:** `NormaliserTest.marksOutOfOrderCostNoMoreThanAFewTimesThoseInOrder`, `RoomTest.aLongLookupIsNormalisedOffTheThreadsThatServeRequests`.
