# `tenant recover` failed after it had succeeded

- **Found by** a model checking the promises under faults.
- **How it showed.** The answer was lost, the command asked again, and exited with "nothing to recover".
- **Cause.** The control leader forgot an outcome as soon as it had sent it.
- **Fix.** It gives an equal request the same outcome for 10 seconds, unless the tenant is set aside again. If that is gone
  too, the command succeeds if the tenant was listed as set aside at its start, and says that the report was lost.
- **Rejected.** Calling every sound tenant recovered would tell `--discard` that it had emptied one.
- **Tests.** `ColdRestoreTest.aRecoveryThatIsAskedForAgainAtOnceGivesTheSameReport`, `LostRecoveryReportTest`.
