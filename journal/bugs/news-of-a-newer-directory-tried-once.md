# Old copies of nodes missed their only news of the running cluster

- **Found by** `RestoreBesideTest`, once another fix had shifted the timing of its first seed.
- **How it showed.** Three founders started on old copies beside a cluster that had rebuilt them elsewhere. They stayed
  out of it for good, though a restarted node had called one of them.
- **Cause.** The call showed that the caller's directory was newer. The fetch of it failed, and was not tried again. A
  starting node calls each seed only until that answers.
- **Fix.** Such a fetch is tried five times.
- **Cost.** None.
- **Test.** `RestoreBesideTest.copiesWaitWhileTheyAreOutOfReachAndThenCatchUp`.
