# A restore of a large directory never ended

Fixed.

Three real nodes with 30,000 tenants were marked with one token and started. Every group got a leader, but every call got 503 for good, and `status` listed no problem.
It would have happened to any cluster with more than about 512 tenants and keys.

**Cause.** A directory that large [travels in pieces](../many-tenants.md), and the pieces came only from other nodes' copies. A restore begins the directory anew, so all
copies were behind, and each waited for another. The tests of restores had few tenants, and those of many tenants had no restore.

**Fix.** A node still tries one peer first. It then asks the control leader, which answers from the control group's own state.

**Test.** `LargeDirectoryTest.aRestoreGoesOnThoughNoNodesCopyHasTheNewDirectory`.
