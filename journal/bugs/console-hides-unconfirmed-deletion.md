# The console did not name the nodes that had not confirmed a deletion

- **Found by** a model testing keys, quotas and the console.
- **It showed** with a node cut off: the API named it, and the console said only that the tenant was deleted.
- **Cause:** the page dropped the answer before it reloaded.
- **Fix:** it keeps the names across the reload, and shows a warning with them.
- **Test:** "a deletion names the nodes that may still serve the tenant" in `stale.test.ts`.
