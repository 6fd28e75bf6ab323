# Calling off a cold restore stalled the cluster

- **Found by** a model testing backups.
- **How it showed.** Two nodes started on marked copies, which only waited. Back on their own directories they counted as
  old, and no shard served, also after `vouch`.
- **Cause.** A start on a copy replaced the note in memory, though a sealed node promises nothing.
- **Fix.** A node that starts sealed leaves the note alone until it takes a plan.
- **Wrong guess.** The first test passed without the fix, since its helper rebooted the machines.
- **Test.** `UnfinishedRestoreTest.nodesWhoseMarkedCopiesOnlyWaitedServeAgainOnTheirOwnDisks`.
