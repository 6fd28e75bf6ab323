# A late event fell into a floor's gap

- **Found by** a model testing [that gap](fast-clock-kept-erased-person-out.md). No release has it.
- **It showed** when a fast device made two events, the second came first, and she was erased. The first then brought her back.
- **Cause:** the gap ended at the lowest time that had been seen.
- **Fix:** it ends a day earlier, and admits no link that is itself ahead of its receipt. Such a link's time is remembered, for its redeliveries.
- **Cost:** a clock that is under a day fast keeps her out until its time.
- **Test:** `LookalikeEventsTest.anOvertakenEventOfHerFastDeviceBringsNobodyBack`.
