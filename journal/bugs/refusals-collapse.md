# Refusals without an ID were listed as one

- **Found by** a model following earlier testers' leads.
- **It showed** for five refused links in one request.
- **Cause:** the nodes' lists were joined by dropping equal entries.
- **Fix:** each is listed as often as any one node has it.
- **Test:** `FeedsTest.refusalsThatLookAlikeAreAllListed`.
