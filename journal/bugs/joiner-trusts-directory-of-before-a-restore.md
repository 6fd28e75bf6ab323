# A node that joined during a cold restore trusted the old directory

- **Found by** drill 8100722 at 99909a71, and on real nodes by a model testing recovery.
- **How it showed.** Between a restore's plan and the control group's reopening, a node on an empty directory took
  revoked keys and listed a deleted tenant. In the drill the joiner was a further loop, restarted before it had saved
  its part in the restore.
- **Cause.** Only the plan told a node that its directory was from before the restore. A joiner has no plan, and fetched
  that directory from a peer. It shows no open census.
- **Fix.** In a restored cluster, a disk without the plan resolves no name or key until a control leader has answered it
  once. That includes a disk that has lost the file `cluster` and kept its directory. `/v1/routes` lists only names that
  resolve.
- **Rejected.** Peers could withhold the old directory, but that would not help a disk that has it already.
- **Cost.** In a cluster that was ever restored, a new or emptied node serves nothing while the control group is down.
- **Test.** `JoinerInRestoreTest`.
