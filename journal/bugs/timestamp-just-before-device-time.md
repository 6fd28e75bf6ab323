# A retry undid an unlink by one millisecond

**Found** by a model reading [an earlier fix](ignored-ts-misses-timestamp.md), and reproduced with a grid of times.

**How it showed.** A device is over 30 days fast, and an event's `timestamp` lies 1 ms before its `originalTimestamp`. The first
delivery leaves the `timestamp` as the ignored time. A retry comes from the mended clock, once that time has passed.

**Cause.** The two times now agree within rounding, so the `timestamp` looks corrected by the vendor, and the other is
taken. That is not the remembered time. The rest of the grid, with a `timestamp` from hours to years earlier, held.

**Fix.** Such an event is unsure. Taking the earlier time instead was rejected, since a `timestamp` that really is corrected
differs between deliveries.

**Cost.** An event whose `timestamp` is 1 or 2 ms before the time that is taken undoes no retraction.

**Test.** `SegmentTimeTest.noRetryOutranksALaterUnlinkByATimestampBeforeTheDevicesTime`.
