# A wide tenant could not be exported, and a slow export was dropped

- **Found by** a model testing spread tenants.
- **It showed** as 429 with 48 partitions or more, and (`slow-export-dropped`) as a broken export after 10 idle seconds.
- **Cause:** the limit counted parts, and a part that nobody pulled passed for abandoned.
- **Fix:** the limit counts exports, and a gateway says every 3 s that it still wants its parts.
- **Test:** `FeedsTest.theWidestTenantCanBeExported`, `aSlowExportKeepsItsPlaceAndOneOfADeadNodeDoesNot`.
