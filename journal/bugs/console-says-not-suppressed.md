# The console said that a suppression was lifted

- **Found by** a model testing keys, quotas and the console.
- **It showed** when a fast clock had dated the suppression.
- **Cause:** the page ignored the status `stale`.
- **Fix:** it says that she is still suppressed.
- **Again:** a model testing that fix saw that a resent one is a `duplicate`, which hides `stale`. The console and the command now say that the outcome is not known.
- **Test:** `pages.test.ts`. It was not run without the fix.
