# A revert never finished once a customer on its hub was erased

- **Found by** a model testing the rules.
- **It showed** as an exit code of 1 on every run, each of which logged her values again.
- **Cause:** the revert held a pair with an erased end, and its retry was then refused, since the log conceals that end.
- **Fix:** it sends no hold or retry whose ends are not both known.
- **Tests:** `RevertRetriesTest.aRevertNamesNobodyWhoWasErasedFromItsHub`.
