# A second cold restore trusts an archive that was left

- **Found by** a model testing the fixes to recovery.
- **How it showed.** A person who was erased after the archive moved was served.
- **Cause.** The census ignores the mark that a restored cluster leaves.
- **Fix.** It heeds both marks, as a restore does.
- **Cost.** A drill that leaves the archive while production is stopped makes production's next cold restore ask for
  `--yes`. A running cluster takes the mark back within 10 seconds.
- **Test.** `LateArchiveTest.aSecondRestoreDoubtsAnArchiveThatTheFirstLeft`.
