# A legal batch got 429 for ever

- **Found by** a model testing the guards.
- **It showed** for 10,000 links with 8 invalid identifiers each, on an idle node.
- **Cause:** with its remarks the parsed batch counted as more than a tenant's whole share.
- **Fix:** like a long answer, a parsed body asks for at most a third of the budget, and is then charged in full.
- **Test:** `StrainedClusterTest.aLegalBatchThatGrowsWhenParsedGetsPastAnIdleNode`.
