# A rolling restart under load gave 503s through healthy nodes

- **Found by** a model testing an orderly restart, which saw four.
- **It showed** again with 120 senders who kept three nodes at their limit: seven writes in six restarts got "shard 3 did not answer in time" after one second. `greed` met one at an election.
- **Cause:** a write that was under way when the leadership moved is sent again, and the new leader, busy with all such writes, refused it. The first copy might be saved, so a 429 would
  be untrue, and the gateway answered 503 at once. It did the same when a home had moved.
- **Fix:** such a call goes on trying until its time is up. Its receipt keeps it from being saved twice.
- **Afterwards** no such early 503 came in 39 restarts. Three of the 32 that waited only for `/readyz` left a shard unserved for about 8 seconds. In the two whose logs were read, nobody took over from the stopped leader,
  probably since a replica does not stand for election until it has caught up. The seven that waited for `up`, as the manual says, had no 503, but under this load two of those waits were given up after 90 seconds.
- **Cost:** if the tenant stays full, the 503 comes after 7 seconds.
- **Test:** `BusyLeaderTest` and `HomeRouterTest`.
