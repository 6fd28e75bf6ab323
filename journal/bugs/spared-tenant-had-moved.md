# The promise check demanded history from a shard that it had stopped

- **Found by** [the check of 0.6.0](../promises-0.6.0.md#failed-runs), in `field.check.ts`, on busy cores. It takes a move by the planner, which a hot node can bring on at any time.
- **It showed** as two reads of old log that got 503, for a tenant that the step took to be spared.
- **Cause:** the step stops two nodes, and demands every call of the tenants that keep a majority on all their shards. It looked only at their present shards. A tenant's history from before a move stays on its former home,
  and the manual promises no data while two of its three replicas are down. So the step asked for more than is promised, and the manual did not say where that history is.
- **Fix:** the step also counts each shard that has been a tenant's home. It still demands every call of at least two tenants. The known issues now have the limit.
- **Not done:** moving history with the home. It can be gigabytes, and would make each move as slow as a rebuild.
