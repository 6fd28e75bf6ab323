# A gateway's error in JSON passed for a node's

- **Found by** a model testing the clients behind proxies.
- **It showed** with a 504 whose body had an `error` field. The write had been saved, its retries met a quota, and the call ended with 429, which says that nothing was saved.
- **Cause:** any `error` field was taken for a code of idgraph.
- **Fix:** of the errors from 500 up, only `unavailable` and `set_aside` are a node's. Below that, a code must have the form of one.
- **Tests:** `UnhelpfulAnswersTest.aGatewaysErrorInJsonLeavesTheOutcomeOpen`, `test_events_fail_as_refused_only_if_no_attempt_may_have_saved_them`.
