# `partitions` waited for room on a node that was down

- **Found by** a model trying to break the planner's fixes, which had caused it.
- **How it showed.** With the former control leader down, a tiny tenant was never spread, and `no_room` asked for a node.
- **Cause.** The new leader had never heard that node's memory, and took "unknown" for "full" on every shard that it has.
- **Fix.** A node that does not report is judged by the sizes of its shards. No lack of room is listed for a cell while a node
  that does report has yet to say how full it is.
- **Test.** `PlannerTest.partitionsAreMetThoughANodeHasBeenDownSinceBeforeTheElection`.
