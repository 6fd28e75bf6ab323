# One small unlink could never be saved in a spread tenant

- **Found by** a model testing spread tenants.
- **It showed** as 503 at every try, for an unlink that named 16 full profiles whose members each had 60 held pairs.
- **Cause:** only the number of members made a profile a giant. Each member lists up to 8 KiB of held partners, so the profiles of one event could pass what an entry of the log holds. Filling the lookup table had the same flaw: it copied 256 profiles before it looked at their size.
- **Fix:** in the third edition a profile whose pairs take over 512 KiB is a giant too, so 16 that travel come to under 20 MiB. The lookup table's step ends with the profile that fills it.
- **Cost:** such profiles take the home's heap, not the slices' memory.
- **Tests:** `EntrySizeTest.profilesWithManyHeldPairsDoNotTravel` and `aStepOfTheLookupTableEndsWithTheProfileThatFillsIt`.
- **Still open** for such profiles that an earlier release stored in slices: each goes to the home only when it next changes. Until then an event that names over 31 MiB of them gets 503, and must be sent as pairs. `thoseThatTheSecondEditionStoredDoNotTravelAfterTheUpgrade` is expected to fail.
- **Considered and dropped:** an epoch without events that lifts them to the home. A reader holds the home only to a position, which such an epoch would not raise, so a replica that lacked it would answer that the identifier is unknown. The read set would have to come in several entries instead.
