# A Segment event that was refused for its time could undo an unlink (partly open)

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It showed** when an event from a clock over a day fast was refused as `future_ts`, the pair was unlinked, and the event came again over 18 hours later. Its time was then believed, and outranked the unlink.
- **Cause:** nothing of a refused event is stored, so the redelivery looked like a new event from a clock that is a little fast.
- **First fix:** `sentAt` counts on the SDK paths too. That helps only if the sender stamps each attempt.
- **Failed attempt:** saving events up to 30 days ahead as `unsure`. The pair's mark then lay that far ahead, and a `release` after an unlink was `stale` for a month.
- **Fix:** the same, but a retraction keeps its own time beside the mark, and a `release` need outrank only that. An unlink without a date still counts as at the mark.
- **Cost:** until the fast clock's time has passed, links from right clocks do not retry or bring back that pair. A `release` or `retry` does. A few bytes for each retraction below its pair's mark.
- **It caused two bugs,** which a model testing it found:
  - A rejoin sends each pair's mark as its retry's `ts`, so those were refused as `future_ts`. A retry's time changes nothing, and may now be as far ahead. The console's Release leaves out such a mark. See `SegmentCallsTest.aRetryMayCarryTheMarkThatSuchAClockLeft`.
  - [One such event hid a hub](one-clock-hides-hub.md).
- **That left** a clock over 30 days fast, whose event comes again a month later with its first `sentAt`, or none. Any bound leaves that case. Without one, a single event dated 2099 would keep its pairs from ever being tried by a link, and make a placeholder look too slow to block.
- **Second failed attempt:** the bound was raised to a century, with the rules as they are. The month-late redelivery then left the unlink standing. But after one event dated ten years ahead, a placeholder login kept 999 strangers
  and was never blocked, and a retracted pair could not be linked by any event from a right clock. Both need only one such event, so they are worse.
- **No fix is possible at the gateway.** The redelivery has the same bytes as a new event from a right clock, so something must be stored, and the only thing stored that can stop a link is its pair's mark or a block.
  If the first delivery was lost on its way, nothing can tell the two apart.
- **Fix for those clocks:** the event is saved as one without a time, and carries its own as `ignored_ts`. The home remembers a hash of that time with each identifier, and a link with that `ts` tries no held or retracted pair among them. The time is no mark, so neither harm of the second attempt follows.
  - It is a field beside `ts`, so whatever reads the log and does not know it sees an ordinary link without a time. Tenants that never had one store and decide just as before.
  - **Cost:** an entry like an operator's event ID for each identifier of each such event, for ever, at the home and counted in its memory. An SDK no longer gets a 400 for a time up to 100 years ahead, so `SegmentFormatTest.theFutureIsJudgedByTheVendorsTimeOfReceipt` now demands the ignored time in place of the refusal.
  - It missed [a retry with another of the event's times](ignored-ts-misses-timestamp.md).
- **Still open:** a salvage forgets these hashes, as it does event IDs. `SalvagedIgnoredTimesTest` is expected to fail. An event that 0.3.0 refused left nothing to remember.
- **Tests:** in `SegmentCallsTest`, `aLateRetryWhoseTimeOfSendingShowsAFastClockDoesNotUndoAnUnlink` and those about a clock that is days or over a month fast; `OlderEventsTest.norDoesOneThatCameBeforeTheUnlink`; `IgnoredTimesTest`; `EpochTest.aRepeatWhoseTimeIsIgnoredIsRemembered`. Neither model of the rules knows `unsure` or `ignored_ts`, since their traffic has no fast clocks.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
