# A recovery dropped a suppression that was made after a cold restore

- **Found by** a model testing the fixes to recoveries. [That fix](forked-floors-pass-for-later.md) had caused it.
- **Showed** when a person who was erased in the copies was suppressed before `backup set`, with the old date of her
  request. After `tenant recover --yes` her next link counted.
- **Cause.** A floor with no newer time than the archive's was skipped, whatever its state.
- **Fix.** A suppressed floor is skipped only if the archive has her suppressed or returned.
- **Test.** `LateArchiveTest.soDoesOneThatIsDatedBeforeAnErasureThatBothHistoriesHave`.
- **That was not enough.** A floor does not say whether its suppression is from before the histories parted. So an
  archived `unsuppress` was undone if she had not returned, and the backdated suppression was still dropped if she had.
  The next two tests show both, and pass since the recovery [replays the events](forked-recovery-halves-an-erasure.md).
