# A node kept a spelling that a loss had undone

- **Found by** a model testing restores.
- **It showed** as unknown identifiers and refused writes through one node, until its restart.
- **Cause:** a spelling counted as final once the tenant had identifiers.
- **Fix:** it is final only up to the next leap. An answer from a later era of positions has the spelling checked, and is read again if that has changed. A write that is refused for its spelling drops it too.
- **Cost:** a look in a map for each lookup, and one call for every 2 million positions.
- **Test:** `AcceptedLossTest.aNodeThatOutlivesALossDropsTheLostSpelling`, `ReadPositionsTest.aReadThatFindsItsSpellingUndoneByALossIsMadeAgain`.
