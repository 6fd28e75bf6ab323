# A link that an erasure had dropped counted once she had returned

- **Found by** a model checking its record against the promises, on real nodes.
- **It showed** when a link came again with its `id` and a new `ts`, and got `erased`. After her return a copy of it merged a cookie that had been retracted.
- **Cause:** a resent link was kept only from identifiers that were still erased, and the retraction had lapsed under her floor.
- **Fix:** a resent link makes no new pair with an identifier that has a floor. Had its first delivery come after the return, the pair would exist.
- **Limit:** the link must still be among the tenant's latest.
- **Cost:** two more looks at the floors for a new pair with an ID, in a tenant with removals.
- **Test:** `LookalikeEventsTest.aResentLinkThatHerErasureDroppedJoinsNothingOnceSheHasReturned` and the next.
