# A home that moved forgot what a large batch owed to its quota

- **Found by** the model that [kept debts over elections](large-batch-passes-quota.md).
- **How it showed.** Two batches of 12 seconds' worth passed within 10 seconds, with a move of the home between them.
- **Cause.** Only the old home's voters heard of the debt.
- **Fix.** While a debt is long, the node that granted it also tells the nodes of the tenant's home and wanted home, as its directory comes to name them.
- **Rejected:** telling every node, which a large cluster would pay for with each large batch.
- **Cost.** A timer every 50 ms for each such debt. A lost message, or that node's death just before the move, still forgets one.
- **Test.** `QuotaTest.andAfterItsHomeHasMovedToOtherNodes`.
