# An SDK did not hear that part of its batch was refused

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It showed** as 200 for a batch of which some events were saved and some refused, so the SDK confirmed the refused ones to its caller.
- **Cause:** the SDKs read only the status.
- **Fix:** such a batch gets 400 `partly_refused`, and its valid events are still saved. One status must stand for the whole batch. A saved event that is reported as failed is safe to send again, while a refused one that is reported as saved is lost.
- **Cost:** an SDK reports the saved events as failed too. RudderStack's Go SDK retries every error ten times, which changes nothing.
- **Test:** `SegmentCallsTest.anSdkHearsOfABatchThatAnErrorHasCostOneEvent`.
