# An SDK was told of success when nothing was saved

- **Found by** its author, who admitted it.
- **It showed** as 200 for a batch whose events were all refused. SDKs read only the status.
- **Cause:** refusals were only counted in the body.
- **Fix:** a request that errors have cost every event gets 400. So does, since a later fix, [a batch that is partly saved](partly-refused-sdk-batch.md).
- **Test:** `SegmentCallsTest.anSdkHearsOfABatchThatErrorsHaveCostEveryEvent`.
