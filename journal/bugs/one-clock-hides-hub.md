# One wrong clock hid a placeholder, and a slow person was blocked

- **Found by** a model testing the rules, and a model checking recorded histories (`slow-person-blocked`).
- **It showed** as 333 strangers in one profile after one held link dated 2001, and as a login blocked at 1.3 partners a day.
- **Cause:** of held and retracted pairs a member kept only the lowest mark, and used it only if they outnumbered the linked ones.
- **Fix:** it keeps a histogram of 16 bins (`Arrivals`), and the oldest tenth of all partners is left out. Marks before 1973 count as no date.
- **Rejected:** a running mean, which four clocks that are 25 years slow move past the line.
- **Cost:** up to about 100 stored bytes on a member with many unlinked partners, and a small array copied for each hold.
- **Test:** `HubRateTest.norDoWrongClocksAmongItsHeldPairsHideIt` and `theYearsOfAPersonsHeldPairsCountEvenIfMostAreLinked`.
- **Again, by a fast clock.** Once [events up to 30 days ahead were saved](refused-event-comes-again.md), a model testing that left 99 strangers in one profile with one of them, under a `max_profile_size` of 100. The rate ended at the newest time of any link. An `unsure` link now counts there as 30 days older.
  - **Cost:** such a link is never handled as a repeat, so in a spread tenant its profile travels.
  - **Tests:** `HubRateTest.norDoesOneThatIsWeeksFast` and `EpochTest.aRepeatFromAFastClock`.
