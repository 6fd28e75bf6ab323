# A client ended with 429 though its events were saved

- **Found by** a model testing overload and full disks on real nodes.
- **It showed** when the disks stalled for 9 seconds and were then short. The first attempt got 503 and was saved. `send` failed with the 429 of its retries, which means that nothing was saved.
- **Cause:** each client reported the last answer that it had got.
- **Fix:** a call with events that would end with 408 or 429 reports an attempt that was left in doubt, if there was one, and quotes the refusal. `import` no longer says that such rows were not saved.
- **Cost:** a call whose last attempt is cut short by `retryFor` now fails as unanswered, even after a minute of 429s.
- **Tests:** `UnhelpfulAnswersTest.eventsFailAsRefusedOnlyIfNoAttemptMayHaveSavedThem`, and its twin in Python's `test_retries.py`.
- **Then** the same showed wherever events are retried in a new call: after a quota's refusal in a writer or in Python, and after a tenant's `retry` within an answer.
  Each tenant's backlog now keeps its doubt (`Attempts`) until all the events that it has sent have results. `import` goes on with other tenants by `lacksRoom()`, and no longer by the status.
- **Three more,** found by reading: an administrative call such as a quota kept no doubt, a Java `send` of several requests ended with the last one's 429, and a flush or a send for many tenants named the first failure, though a later tenant was in doubt.
- **Left alone:** a raw `call` of `/v1/events` gives the last answer as it came, so a `retry` in it speaks only of that attempt.
- **Tests:** `UnhelpfulAnswersTest.soDoThoseOfAWriter` and the five after it, and three more in `test_retries.py`.
