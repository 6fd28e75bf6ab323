# A block and its unblock gave an alias to a stranger

- **Found by** a model testing the rules.
- **It showed** when an alias also had a held pair with Bob. After a block and an unblock of it or its anchor, it was his.
- **Cause:** the alias's pair was stored as never cut, so repair ranked it by its latest mark.
- **Fix:** the alias waits for the anchor that a block or a `hold` took away, and any other pair is `alias_taken`.
- **Cost:** an alias of an anchor that stays blocked needs an `unlink` before another can have it.
- **Tests:** `aliases.txt`.
