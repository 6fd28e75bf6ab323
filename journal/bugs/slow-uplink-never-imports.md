# On a slow uplink a writer never got past its first full request

- **Found by** a model testing the clients and connectors.
- **How it showed.** At 80 KiB a second, `import` sent the same MiB five times and gave up.
- **Cause.** An attempt had 10 seconds whatever its size.
- **Fix.** After an attempt has timed out, the next get the time that their body takes at the slowest rate a node accepts. Giving it to the first too would slow every failover, so each large request on such a link still loses 10 seconds.
- **Not enough.** A model testing the fixes of the clients showed that four requests at once each fell below that rate, and got 408 again and again. Requests that got a 408 take turns.
- **Test.** `IdgraphClientTest.bodiesThatCameTooSlowlyTakeTurns` and `RoutingTest.aLargeRequestThatTimedOutGetsTimeForASlowUplink`.
