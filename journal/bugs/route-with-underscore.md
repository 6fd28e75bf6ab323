# A route whose host has an underscore failed writers for good

- **Found by** a model testing the clients and connectors.
- **How it showed.** `import` ended with "unsupported URI" on a healthy cluster.
- **Cause.** The JDK cannot call such a host, and only the given URLs were checked.
- **Fix.** Such routes are passed over, which costs a hop.
- **Test.** `RoutingTest.aRouteThatTheJdkCannotCallIsPassedOver`.
- **Later** the client [dialled its own connections](../client-connections.md), and such hosts work. The test is now of a route with no host.
