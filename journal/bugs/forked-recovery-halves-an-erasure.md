# A recovery from the archive halved an erasure

- **Found by** a model testing recovery.
- **How it showed.** She was erased between a cold restore and `backup set`. After the recovery, an email that only the
  archive had linked to her still resolved. The same merge also [misjudged suppressions](forked-recovery-drops-suppression.md).
- **Cause.** The recovery compared the two histories' floors. A floor says neither how far its erasure reached, nor whether
  it was suppressed before the histories parted. Two patches to that comparison each left wrong cases.
- **Fix.** `ForkedErasures` runs the home's erasures and `unsuppress` events since the fork at the end of the archived
  history, so the ordinary rules decide. The floors that those erasures left follow, for members that only the home had.
  - One that the home had refused is left out.
  - One that meets several people in the archive, or [a stranger](forked-erasure-took-a-stranger.md), takes only the home's members.
  - One whose ID the archive has is a duplicate, and leaves no floors.
- **Rejected.** Closing the window, since a restored cluster may never get an archive. Storing each erasure's position, ID
  and scope in its floors, which changes the state of every tenant for this one case.
- **Cost.** The recovery reads the home's log since the fork, and holds its erasures and their floors in memory.
- **Left.** Where that log was purged or dropped, only the floors count, and the recovery says so before it takes `--yes`.
  They then miss what only the archive has of her, and a refused link can renew a suppression that the archive has lifted.
- **Tests.** `ForkedErasuresTest`, whose last is expected to fail, and
  `LateArchiveTest.anErasureSinceTheRestoreTakesWhatOnlyTheArchiveHasOfHer`.
