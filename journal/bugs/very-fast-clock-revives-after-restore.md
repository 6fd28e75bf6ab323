# A link from a very fast clock brought an erased person back after a restore

- **It showed** when a link came with a time over 30 days ahead, she was erased, and the tenant was restored to before both. The link came again once its time was believed, and was applied.
- **Cause:** such a time is ignored, and remembered only as a hash of the time and the identifier. No floor had it, and only floors are archived.
- **Fix:** in the sixth edition the home also keeps each identifier's ignored times as up to 16 spans (`IgnoredSpans`). Her floor takes them over, and a restore sends one entry for each span.
- **Rejected:** adding them to the floor's one span of fast times, as first planned. A link 40 days ahead and one from the next century would keep her out for all the time between, and would send
  every link of the tenant through the floors. A full table of fast clocks would also have moved the tenant's present there. Archiving the hashes needs a walk of all of them for each page.
- **Cost:** about 30 bytes at the home for each identifier with such a link, by reading. Beyond 16 times the closest are joined, and she cannot return at a time between those.
- **Left:** times that were ignored before the sixth edition. They exist only as hashes.
- **Tests:** `OpenRemovalIssuesTest.aLinkFromAVeryFastClockRevivesNobodyAfterTheTenantHasGoneBack`, `LaterRemovalsTest.aLinkFromAVeryFastClockBringsNobodyBackInACopy`, and
  `LateEventsAfterErasureTest.aTenantThatHasGoneBackKeepsOutIgnoredTimesAndLetsHerReturnBetweenDistantOnes`.
