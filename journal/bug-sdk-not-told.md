# An SDK was told of success when nothing was saved

- **Found by** its author, who admitted it.
- **It showed** as 200 for a batch whose events were all refused. SDKs read only the status.
- **Cause:** refusals were only counted in the body.
- **Fix:** a request that errors have cost every event gets 400. A batch that is partly saved keeps its 200, since an error would make the SDK report or resend events that were saved. Those refusals remain only in `refusals` and the metrics.
- **Test:** `SegmentCallsTest.anSdkHearsOfABatchThatErrorsHaveCostEveryEvent`.
