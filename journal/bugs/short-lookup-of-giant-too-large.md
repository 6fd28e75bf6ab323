# A lookup of one member got 413 on a profile of over 16 MiB

- **Found by** a model testing the limits.
- **It showed** with `types=device&limit=1`, under a raised `max_profile_size`.
- **Cause:** the size of the answer was judged before the filter.
- **Fix:** a filtered view counts the bytes that it lists. Its members still count whole, since each is read.
- **Tests:** `ReadPlannerTest.aFewMembersOfAGiantAreListedThoughAllAreTooLong`.
