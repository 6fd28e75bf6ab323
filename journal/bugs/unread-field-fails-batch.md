# A field that is not read could fail an SDK's batch

- **Found by** a model testing the ways in.
- **It showed** as 400 for a batch in which an event named nobody and had an unreadable `properties.phone`. Nothing was lost.
- **Cause:** a value that may be somebody else's was listed with its own flaw, if it had one, and that made the event an error.
- **Fix:** it is listed as `not_read`, whatever it holds, unless it is a placeholder. That covers every such field, and a batch's `context`.
- **Unchanged:** `properties.email` is read when nothing else names the sender's address. If it is unreadable and all that the event has, an error has cost the event, and the answer is 400.
- **Test:** `SegmentCallsTest.whatIsNotReadMakesNoErrorOfAnEventThatNamesNobody`.
