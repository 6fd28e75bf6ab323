# A client ended with 429 though its events were saved (partly open)

- **Found by** a model testing overload and full disks on real nodes.
- **It showed** when the disks stalled for 9 seconds and were then short. The first attempt got 503 and was saved. `send` failed with the 429 of its retries, which means that nothing was saved.
- **Cause:** each client reported the last answer that it had got.
- **Fix:** a call with events that would end with 408 or 429 reports an attempt that was left in doubt, if there was one, and quotes the refusal. `import` no longer says that such rows were not saved.
- **Cost:** a call whose last attempt is cut short by `retryFor` now fails as unanswered, even after a minute of 429s.
- **Tests:** `UnhelpfulAnswersTest.eventsFailAsRefusedOnlyIfNoAttemptMayHaveSavedThem`, and its twin in Python's `test_retries.py`.
- **Still open, and not attempted:** a quota's refusal in a writer or in Python, and a tenant's `retry` within an answer, are retried in a new call, which knows nothing of the doubt.
  The doubt would have to travel with the results, and `import` would need another sign than 429 to go on with other tenants. `UnhelpfulAnswersTest.soDoThoseOfAWriter` is expected to fail.
