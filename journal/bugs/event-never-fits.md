# One small unlink could never be saved in a spread tenant

- **Found by** a model testing spread tenants.
- **It showed** as 503 at every try, for an unlink that named 16 full profiles whose members each had 60 held pairs.
- **Cause:** only the number of members made a profile a giant. Each member lists up to 8 KiB of held partners, so the profiles of one event could pass what an entry of the log holds. Filling the lookup table had the same flaw: it copied 256 profiles before it looked at their size.
- **Fix:** in the third edition a profile whose pairs take over 512 KiB is a giant too, so 16 that travel come to under 20 MiB. The lookup table's step ends with the profile that fills it.
- **Cost:** such profiles take the home's heap, not the slices' memory.
- **Tests:** `EntrySizeTest.profilesWithManyHeldPairsDoNotTravel` and `aStepOfTheLookupTableEndsWithTheProfileThatFillsIt`.
- **Profiles that an earlier release stored** in slices went to the home only when they next changed, so an event that named over 31 MiB of them still got 503.
  - **Dropped:** an epoch without events that lifts them. A reader holds the home only to a position, which such an epoch would not raise, so a replica that lacked it would answer that the identifier is unknown.
  - **Fix:** the lift is an event. If one event's read set passes 28 MiB, the leader first logs a `retry` for each of its identifiers, of a pair that nobody holds. The rules save a heavy profile that an event names, which brings it to the home.
  - **Cost:** up to 16 entries `auto-lift-…` in the log, once. The first try of the event may time out while they run.
  - **Tests:** `EntrySizeTest.thoseThatTheSecondEditionStoredDoNotTravelOnceTheyAreLifted`, and `HeavyProfilesTest`.
