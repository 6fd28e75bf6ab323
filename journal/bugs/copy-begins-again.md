# A replica's copy began again when its shard changed its leader

- **Found by** the model that [made busy rebuilds end](busy-rebuild-never-ends.md).
- **How it showed.** A wiped voter fetched a second checkpoint if another node came to lead during the first.
- **Cause.** Only the copy's source and the leader knew of it, so the other voter deleted the log that follows the checkpoint.
- **Fix.** Until it has caught up, the replica asks every other voter for a lease whenever it has made progress (`LeaseRequests`). A new leader then has the log, and the copy's rate for its pace.
  The request is a `FetchCheckpoint` that names no file, which 0.5.0 ignores.
- **Wrong first try:** letting these leases lapse. They then kept 10 seconds of log for nobody, which `CheckpointTest` showed. The replica now ends them.
- **Rejected:** passing leases on in the leader's probes. A new leader does not see a copy from the former one, and would let them lapse.
- **Cost.** Both voters now keep the longer log, within the same limits. One small message a heartbeat.
- **Limit.** A voter may have deleted that log before the copy began. That costs one more copy, which its lease then covers.
- **Tests.** `BusyRebuildTest.oneCheckpointIsEnoughThoughTheLeaderChanges` and `theCopyEndsThoughTheLeadersKeepTakingTurns`.
