# A node could retire while a shard still counted on it

- **Found by** a model reading the code.
- **How it showed.** It was not seen on a running cluster.
- **Cause.** The catalog lists a shard's voters only when there are three, so a node that a called-off move had left as a fourth looked
  empty.
- **Fix.** A node does not retire while any group's latest leader names it.
- **Test.** `PlannerTest.aNodeThatAGroupStillCountsOnDoesNotRetire`.
