# Nodes that had restarted filled an absent node past its `--memory`

- **Found by** the model that [made nodes remember surveys](absent-node-overfilled.md), by reading.
- **How it showed.** Two large nodes started while the small third stayed down. They took links up to their own limit.
- **Cause.** A peer that had sent no survey since this node's start set no limit.
- **Fix.** It is taken to have the memory that the directory lists, and to hold the shards that the two share.
- **Rejected:** guessing its other shards from the shared ones, as after a survey. One large shard would then stop links at every start.
- **Cost.** None was found.
- **Limit.** In a larger cluster its other shards are not counted, until `--rebuild-after` has passed and its replicas move.
- **Test.** `AbsentNodeTest.norAfterItsPeersHaveRestarted`.
