# Stats with `at_least` were stale, and went back on a connection

- **Found by** a model reading the code, and a model recording requests under faults.
- **It showed** as a count of 15 seconds before, and as an `as_of` below that of the read before it, in 438 of 1,439.
- **Cause:** a count was kept for 30 seconds for any caller, and the connection's floor was left out so that a long count could be resumed.
- **Fix:** the floor applies. A count serves any caller for 4 seconds from its start, or while the tenant has not changed. After that it serves only the `at_least` with which a caller was told to ask again, until 4 seconds after it is first handed out.
- **Cost:** a count that outlasts its call begins again if the same connection has meanwhile read a later position. Both clients keep lookups on other connections.
- **Limit:** a count that takes over 10 seconds is that old when it ends.
- **Tests:** `StatsTest.aLaterCallerGetsNoCountThatIsTenSecondsBehind`, `ReadPositionsTest.aConnectionNeverAsksForLessThanItHasSeen`.
