# A new control leader gave new tenants dead homes

- **Found by** a model testing the control plane.
- **How it showed.** Tenants that were created during an election, with two nodes down, got 503 until those returned.
- **Cause.** Before the first heartbeat no shard had a leader, so all were candidates, and the dead ones were the emptiest.
- **Fix.** Only a shard with a known leader becomes a home. A creation waits up to 3 seconds for one, and then gets 503 with nothing
  saved.
- **Test.** `MovesUnderFaultsTest.aNewLeaderGivesNewTenantsLiveHomes`.
