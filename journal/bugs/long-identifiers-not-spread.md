# A tenant with long identifiers was not spread, and `no_room` was false

- **Found by** the promise check `rebalancing`, once in CI. A model that read [the check's easing](promise-check-races-the-balancer.md) traced it in that run's logs.
- **It showed** as 429 for a whole tenant that filled three of five nodes, and as `no_room`, while the other two were nearly empty.
- **Cause:** the planner took a tenant to grow by half when it is spread. That is a lookup entry for each identifier, whatever its length, so this one would have grown by a tenth. It had passed 35% of a node
  between two rounds, which a restart of all nodes put 22 seconds apart. By then half as much again fitted nowhere. That run's sizes are estimates from its counts of identifiers.
- **Fix:** from level 2 a heartbeat ends with each tenant's number of identifiers. The planner allows 50 bytes for each, and half of the tenant at most. Tenants with under 100 bytes an identifier are planned as before.
- **Wrong guesses:** that a round had passed the tenant over, and that its size alone was enough. In a simulation, it was spread until its shard's former neighbours lay on the two other nodes.
- **A bug that it exposed,** found by `ShortageEndsTest`: the planner now began to spread such a tenant onto shards whose disks were nearly full. They refuse records, so the move stopped halfway, and the room
  that it kept held up a decommission. No move of choice now goes to such a shard. One that is under way when the disks fill still waits for room.
- **Cost:** a few bytes for each tenant in a load report. Before `upgrade finalize` the bug stays, and another node ends it.
- **Test:** `OutgrownTenantTest`.
