# Stock device IDs joined strangers

- **Found by** a model that tried 141 values which name nobody, of which 32 linked.
- **It showed** as links of `device:To be filled by O.E.M.`, `device:emulator` and `cookie:disabled`.
- **Cause:** they were on no list.
- **Fix:** from level 2, links leave out 14 such values under every type but logins, emails and phones.
- **Cost:** 14 comparisons of length for each such identifier that is no UUID.
- **Still open:** [no list can be whole](../twins.md).
- **Test:** `UnnoticedHubsTest.aStockIdNamesNoDevice`.
