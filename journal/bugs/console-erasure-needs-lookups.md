# The console could not erase over the lookup quota

- **Found by** a model testing keys, quotas and the console.
- **It showed** for any person with a held pair. 0.5.0 could erase her.
- **Cause:** an earlier fix looked up her held partners before the erasure.
- **Fix:** it takes her members from the answer of `subject`.
- **Test:** `pages.test.ts`. It was not run without the fix.
