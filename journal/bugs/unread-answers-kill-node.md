# Unread answers kept their request bodies, and the node died

- **Found by** a model testing the guards.
- **It showed** as an `OutOfMemoryError` after about 290 lookups of 4 MiB whose answers were not read.
- **Cause:** the charge shrank to the answer's size, but the body stayed. Errors also quoted names of any length.
- **Fix:** the body is dropped when the answer begins. An error's message has at most 1,000 characters, and each result of a lookup is charged.
- **Test:** `HttpListenerTest.anUnreadAnswerDoesNotKeepItsRequestsBody`, `RoomTest.anErrorQuotesLittleOfItsRequest`.
