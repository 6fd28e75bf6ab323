# A cold restore without an archive served erased people

**Found by** a model that read the fault model, and showed it on real nodes.

**How it showed.** While `restore_needs_archive` was listed, the admin key and kept keys read a person who was erased after the copies.

**Cause.** The hold was made to prevent a fork, so it covered only writes. And `backup set` with a mistyped URL ended it for good.

**Fix.** No tenant's name is resolved until `backup off`, whose consequence the refusal states, or `backup set` with an archive that
knows the cluster. Any other URL is refused.

**Cost.** Reads and recoveries wait for that command too. A cluster that had no archive, and now wants one, needs both commands.

**Tests.** `HeldRestoreTest`, and `OpenRecoveryIssuesTest.anErasureOutlivesARestoreWithoutAnArchiveUntilItIsGivenUp`.
`aRecoveryBeforeItIsSetDoesNotHideTheArchive` now runs at level 2, where such a recovery is still possible.
