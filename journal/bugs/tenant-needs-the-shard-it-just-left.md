# A tenant needs the shard that it has only just left

- **Found by** CI, when other changes moved the timing of `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites`.
- **How it showed.** A tenant had moved whole, and its nodes stopped at once. Its former shard went back. The census set it
  aside, though its new shard had every record.
- **Cause.** The home had not yet logged that the former slice got its last write set, so it still needs that slice.
- **Fix.** None has been tried. The census could pass over such a slice only if the home then dropped what it owes it,
  which needs a new command in its log.
- **Test.** `GrownClusterLossTest.norDoesOneThatHasOnlyJustLeftIt` is expected to fail.
