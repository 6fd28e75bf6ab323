# Two of Segment's server SDKs lost every event

- **Found by** a model testing intake, with the real Kotlin SDK.
- **It showed** as 404 for `/v1/b`, on which the SDK deletes its batch.
- **Cause:** the path did not exist.
- **Fix:** it takes batches. Both SDKs give all users of a process one `anonymousId`, which would join them, so that is left out unless the event has a `context.device`, as on Android. Their sources were read for this; neither SDK was run against the fix.
- **Cost:** an `anonymousId` that a server sets itself through these SDKs is left out too, as is that of a C# app without a device.
- **Test:** `SegmentCallsTest.takesTheKeyFromTheEndOfTheBody`, `SegmentFormatTest.leavesOutAnAnonymousIdThatTheSdkMayHaveMadeUp`.
