# A console action that had timed out undid a newer one

- **Found by** a model testing the console in a browser.
- **It showed** when an Unblock went to a paused node. The operator went on at another node and blocked the identifier. The first node woke, read the request from its socket, and lifted the block.
- **Cause:** [`sent_at`](bug-late-put-undoes-policy.md) was not taken for events, and the console's had no time, so they counted as new.
- **Fix:** `POST T/events` takes `sent_at`, and the console passes it.
- **Rejected:** stamping the event, as the command line does. A block takes effect whatever its time.
- **Cost:** one more call for each action, and a look at the query of each request for events. While the clocks disagree there is no guard.
- **Test:** `OperatorCallsTest.aCallThatWasSentTooLongAgoChangesNothing`, and "an action that was given up does nothing when a paused node reads it" in `actions.test.ts`.
