# A node with a failed disk is neither named nor rebuilt

- **Found by** a model testing replication and disks.
- **It showed** when one of five nodes got errors from every sync. It stayed `recovering` and ready, kept its replicas, and no problem was listed. The loss of a second node then stopped two shards. Full disks were not listed either.
- **Cause:** the control leader measured only silence, and such a node goes on sending heartbeats.
- **Fix:** a log write that has failed or hung for 10 seconds is the problem `disk_failed`, and fails `/readyz`. A node that has reported it for `--rebuild-after` counts as gone. A full disk is `disk_full`. It is not rebuilt, since its replicas could fill the next disk too.
- **Failed attempt:** at first only the loops that had noticed counted as gone. A model testing that fix found that idle loops kept their replicas. Now one loop speaks for its node.
- **Rejected:** a new field in the heartbeat. Problems travel there already, so no level is needed.
- **Cost:** none measured. An idle node learns of its failed disk only at its next write.
- **Test:** `FailedDiskTest` and `FailedDiskLoopsTest`.
