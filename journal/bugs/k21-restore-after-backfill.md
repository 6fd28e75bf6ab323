# Two restores could leap to the same numbers

- **Found by** a model reproducing the admitted limits.
- **It showed** after a fast backfill, and (`k21-clock-at-reopening`) after a leap under a fast clock.
- **Cause:** the ID counter followed the clock at 32,768 a second. A counter that was ahead of the clock took a fixed step.
- **Fix:** each leap starts a series of IDs, kept in the counter's high bits and checked against the ID's record. A leap that is behind still varies with the clock. A record's key has 48 bits, so a faster counter would run out, and a random start could run into the tenant's own IDs. Leaps of earlier releases replay as they did: a new one ends one past a whole second, which `recover` can see.
- **Cost:** 3 more bytes for each ID made after a leap, and 3 for its record. Two restores share a series once in 32,767 times, never within 9 hours, and then still need a backfill of a billion profiles to collide.
- **Test:** `LeapTest`.
