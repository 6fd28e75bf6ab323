# A client retried for ever on the nodes of a zone that was cut off

- **Found by** a model testing the Java client.
- **How it showed.** A quarter of the writers failed after a minute, while the tenant was served.
- **Cause.** A node was avoided for as long as the client then slept, the first usable URL always won, and a node that is cut off serves old routes.
- **Fix.** A call remembers the nodes that have failed it, and takes the others first. Once one serves it, the routes are fetched from that one, and the others are avoided for 5 seconds. A command retries for 22 seconds in place of 12, which outlasts two such nodes.
- **Test.** `RoutingTest.aCallLeavesNodesThatAreCutOffThoughTheirRoutesNameThem` and `eachGivenUrlHasItsTurn`.
