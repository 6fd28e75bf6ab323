# One `retry` joined two people through a browser

- **Found by** a model checking its record of requests against the promises, once in a million random events. Release 0.3.0 does not have it.
- **It showed** when a `retry` named two emails and the tablet from which a block had cut one of them. Both emails joined it. In two events the second was held as `shared`.
- **Cause:** a piece that is just as a block left it may come back past `shared`, and its version shows that. Versions are raised only at the end of an event, so a piece that an earlier pair had given to somebody else still passed. Both models had it right, and their traffic had never met the case.
- **Fix:** the piece must also have gained nothing in this event. No other rule reads a version.
- **Cost:** none.
- **Test:** `RejoinTest.aPieceThatTheSameRetryHasGivenToSomebodyElseDoesNotComeBack`.
