# A tenant needs the shard that it has only just left

- **Found by** CI, when other changes moved the timing of `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites`.
- **How it showed.** A tenant had moved whole, and its nodes stopped at once. Its former shard went back. The census set it
  aside, though its new shard had every record.
- **Cause.** The home had not yet logged that the former slice got its last write set, so it still needs that slice.
- **Fix.** From level 2, the census empties a slice that has lost its last range, and has it count the write sets that it is
  still owed as delivered. They would only have emptied it.
- **A first version** did not empty it, since a slice that is still owed something counts as needed. Its old records would have
  come back with its next range. A second reader saw that. That version's test failed for another reason: it wished
  for a lone slice away from the home, and the directory did not keep that wish. It now moves the whole tenant back.
- **Cost.** One more field in the census's order.
- **Test.** `GrownClusterLossTest.norDoesOneThatHasOnlyJustLeftIt`. `AcceptedLossTest` has lost the wait that avoided the bug.
