# A busy shard's rebuild never ended

- **Found by** a model measuring [twelve machines](../twelve-machines.md), and shown on three nodes by a model testing under stress.
- **How it showed.** A wiped node with a quarter of its time fetched five checkpoints in 100 seconds, beside 120,000 events a second, and was no nearer. On three nodes a slow voter also stayed `recovering` while the load lasted.
- **Causes.** The leader kept the log for a copy only up to the log's usual limit, and dropped it after one second of silence, or for the sake of another follower that was further behind.
  `Pacer` saw only voters that were applying this term's entries, so it never waited for a copy or a learner. And it could only delay an entry by 2 seconds, which still lets a megabyte a second through.
- **Fix.**
  - A peer that makes progress holds a lease on the log (`LogLeases`), up to 16 times the usual limit and a third of the disk's room.
  - `Laggards` has the leader wait for a replica that is being copied, for a learner, and for a slow voter if the cluster has no other node or none has replaced it in five minutes.
  - The writes go to a third of that replica's rate, which is measured again every 10 seconds. A shard keeps that pace [by refusing writes](paced-write-lands-late.md), as it does while the leased log is nearly full.
- **Wrong tries.** Waiting for two slow measurements, smoothing the rate, and measuring between a laggard's steps each began too late for `LaggingReplicaTest`.
  One second of a laggard's silence also ended the pace, and the next watch ran at full speed. The pace now resumes at once (`PacerTest`).
  The first 10 seconds now delay a write by at most half a second, so one wrong measurement costs little.
  Watching a copy for 18 seconds let 1.3 GB of log pile up, so its rate is now taken after 5. A laggard counts as stuck only after 20 seconds.
- **Cost.** On three nodes, one slow machine now slows every shard to its own rate. A rebuild that is slower than the writes slows its shard.
- **Limits.** A replica under a tenth of the writes' rate counts as stuck, and is not waited for. A new leader may lack the log, which costs one more copy. One real run in eight fetched three checkpoints, perhaps for that reason: its leaders' logs were not kept.
  Other shards' writes count towards the leased log too, and are not refused for it.
- **Tests.** `BusyRebuildTest`, `LaggingReplicaTest.orIfNoNodeCouldReplaceIt` and `andWaitsForItIfNoReplacementComes`.
  Two tests that a slow voter is named and delays nothing had three nodes, and so contradicted the first of these. They now have a fourth.
