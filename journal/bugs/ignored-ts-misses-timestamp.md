# A retry from a clock over 30 days fast undid an unlink by its other time

- **Found by** a model testing the clients, with 840 combinations of clocks and times.
- **How it showed.** A Segment event had `receivedAt`, and a `timestamp` 5 ms after its `originalTimestamp`, both 40 days ahead. Its pair was unlinked. It came again 45 days later with a new `sentAt`, and linked the pair.
- **Cause.** [The first delivery left](refused-event-comes-again.md) the earlier of the two times as `ignored_ts`. The retry's `sentAt` showed a wrong clock, so its `originalTimestamp` was left out and its `timestamp` taken. That was not the remembered time, and it counted as sure.
- **Fix.** A `timestamp` after the device's time counts as by the device's clock, so a `sentAt` that is ahead makes it `unsure`. One that was already equal to it did.
- **Cost.** Such an event does not bring a retracted pair back, even if it is new. A `timestamp` before the device's time still does.
- **Test.** `SegmentTimeTest.aRetryThatAWrongClockStampedAnewIsRememberedOrUnsure`.
