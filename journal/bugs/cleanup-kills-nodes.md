# Two hundred unlinks in one request ran a majority out of memory

- **Found by** a model testing the rules.
- **It showed** when each unlink took the owner from a profile of 240,000, and again at the restart.
- **Cause:** each wrote 8 MB of changes, which counted as no work, so one turn gathered dozens of them.
- **Fix:** `Work` counts the bytes of changes, of splits and merges alike, and those that a new address moves within a profile.
- **Cost:** such storms bring on checkpoints sooner.
- **Test:** `BoundedCostTest.aTurnEndsSoonWhenEachUnlinkGivesAGiantANewId` and `andWhenEachLinkDoes`.
