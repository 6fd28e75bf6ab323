# A second cold restore trusts an archive that was left

- **Found by** a model testing the fixes to recovery.
- **How it showed.** A person who was erased after the archive moved was served.
- **Cause.** The census ignores the mark that a restored cluster leaves.
- **Fix.** None has been tried. The test is expected to fail.
- **Test.** `OpenColdRestoreIssuesTest.aSecondRestoreDoubtsAnArchiveThatTheFirstLeft`.
