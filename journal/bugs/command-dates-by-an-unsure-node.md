# Commands dated events by a node that was unsure of the time

- **Found** on five real nodes in two zones, with one zone down and the others restarted. An `erase` without a `ts` got 503, as it should. `idgraph unlink` succeeded.
- **Cause:** the command, and the console's release, take their `ts` from the `now` of `GET /v1/key`, which an unsure node gave too. Wrong clocks that hear only each other
  so still dated a decision, and the node then took its own time back as the sender's.
- **Fix:** that answer has `now_unconfirmed` then. `IdgraphClient.time` asks the other nodes, and the command asks for `--ts` if none is sure.
- **Leaving `now` out** lost. It is also the `sent_at` that keeps a late `accept-loss` or revocation from acting, and those are needed just when half of the nodes are down.
- **The cost:** in a sound cluster in that state, an urgent command needs `--ts`. The 503 now names that way out too.
- **Tests:** `ExpiringCallsTest.anUnconfirmedTimeDatesCallsButNoEvent` and `StrainedClusterTest.norMayACallerTakeItForTheClustersTime`. The console's line has none.
