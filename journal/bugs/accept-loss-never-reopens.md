# `accept-loss` never reopened a large shard onto empty disks

- **Found by** a model testing restores.
- **It showed** with two emptied disks and 400,000 identifiers. The command ended with 0, and two seconds later the shard was stalled again, however often it was run.
- **Cause:** the heir was silent while it reopened. After 2 seconds the empty replicas went dormant, and later began new roll calls. The reopening released only the old ones, so they counted as two forgetful disks again.
- **Fix:** the heir announces its reopening at every heartbeat, and releases every call that it hears until the end. A replica that goes dormant keeps its call.
- **Cost:** none.
- **Test:** `AcceptLossTest.emptyDisksFollowAReopeningThatTakesLong`.
