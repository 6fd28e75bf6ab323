# A census took an unmounted archive for an empty one

- **Found by** a model testing recovery.
- **How it showed.** The archive was not mounted during `accept-loss`. The census ended, an erased person was served,
  and an archived link was lost.
- **Cause.** A bare directory lists nothing, and only the census of a cold restore checked for the cluster's folder.
- **Fix.** Every listing of an unmounted archive fails, so the census, a recovery and a discard all wait for it.
- **Cost.** They wait until it is mounted, or given up with `backup off`.
- **Test.** `ColdRestoreTest.theCensusAndARecoveryWaitForAnArchiveThatIsNotMounted`.
