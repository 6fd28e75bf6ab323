# With its given URLs down, the Java client retried a revoked key for ever

- **Found by** a model reading the fix for [strangers at old routes](old-route-fails-call.md).
- **How it showed.** The other nodes' 401 counted as no answer, so the Kafka source, which has no time limit, neither saved anything nor stopped.
- **Cause.** Only a given URL was believed.
- **Fix.** A 401 is also final once most nodes of the routes give it and no other known node answers.
- **Cost.** If strangers have taken most of those addresses while the given URLs are down, the call fails as unauthorized.
- **Test.** `RoutingTest.soItIsOnceMostRoutedNodesSaySoWhileTheGivenUrlsAreDown` and `oneStrangerCannotSaySoWhileTheClusterIsDown`.
