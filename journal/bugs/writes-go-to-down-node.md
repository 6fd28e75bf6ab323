# A writer for many tenants kept sending to a node that was down

- **Found by** a model testing the Java client.
- **How it showed.** It stalled for 10 seconds, four times in 45, for a paused follower that the cluster had long marked down.
- **Cause.** The routes listed that node with no mark, and the writer takes the nodes in turn.
- **Fix.** The routes list such nodes as `away`, and the client takes them last.
- **Test.** `RoutingTest.aWriterForManyTenantsSkipsANodeThatTheClusterCallsAway`.
