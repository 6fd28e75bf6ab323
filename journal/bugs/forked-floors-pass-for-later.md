# The floors of a forked home passed for later ones

- **Found by** a model testing recovery.
- **How it showed.** A tenant served between a cold restore and `backup set`, and was then recovered from the archive. One
  refused link made that erase a person who had returned. One repeated erasure made it lift her suppression.
- **Cause.** Any change in the new era gave an outdated floor a higher position than the archive's.
- **Fix.** A forked home's floor never lifts a suppression. It is passed over if both histories began with the same
  erasure, and the archive covers all that it has erased.
- **Since then** the recovery [replays the events](forked-recovery-halves-an-erasure.md), and needs this only where their log is gone.
- **Tests.** `LateArchiveTest.aLinkThatAnOutdatedSuppressionRefusedErasesNobody`, and the two after it.
