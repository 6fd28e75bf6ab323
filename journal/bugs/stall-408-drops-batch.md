# An SDK dropped a batch whose body had stalled

- **Found by** a model testing the clients, with RudderStack's Node SDK.
- **It showed** as 20 of 200 people lost after a cut of over 10 seconds in mid-body.
- **Cause:** the node answered 408, which SDKs take as final.
- **Fix:** the SDK paths answer 429, which also says that nothing was saved.
- **Test:** `RoomTest.anSdkWhoseBodyStallsIsToldToSendItAgain`.
