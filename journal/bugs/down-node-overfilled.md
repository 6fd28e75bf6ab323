# A new control leader spread a tenant onto a full node that was down

- **Found by** `PlanningEndsTest`, in one history of 1,500, after another change had shifted its histories.
- **How it showed.** `partitions` took a node that was down to 83%.
- **Cause.** Such a node is judged by the sizes of its shards, and those that had not been heard counted as empty.
- **Fix.** It has no room until all are known.
- **Test.** `PlanningEndsTest`, seed 53.
