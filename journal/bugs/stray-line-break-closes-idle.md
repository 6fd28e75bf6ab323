# A line break after a body closed an idle connection

- **Found by** a model testing the guards.
- **It showed** 10 seconds after the request.
- **Cause:** it started the clock of the next head.
- **Fix:** that clock starts only when bytes of a head remain.
- **Test:** `HttpListenerTest.aLineBreakAfterABodyDoesNotStartTheNextHeadsClock`.
