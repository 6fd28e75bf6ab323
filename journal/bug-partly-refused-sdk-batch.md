# An SDK does not hear that part of its batch was refused (open)

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It shows** as 200 for a batch of which some events were saved and some refused. The refusals are in the answer's body, `refusals` and `idgraph_events_refused_total`.
- **Cause:** the SDKs read only the status.
- **Not fixed:** any other status makes an SDK report the saved events as lost, or send the refused ones again in vain.
- **Test:** `SegmentCallsTest.anSdkHearsOfABatchThatAnErrorHasCostOneEvent`, expected to fail.
