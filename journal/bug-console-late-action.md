# A console action that had timed out undid a newer one

- **Found by** a model testing the console in a browser.
- **It showed** when an Unblock went to a paused node. The operator went on at another node and blocked the identifier. The first node woke, read the request from its socket, and lifted the block.
- **Cause:** [`sent_at`](bug-late-put-undoes-policy.md) was not taken for events, and the console's had no time, so they counted as new.
- **Fix:** `POST T/events` takes `sent_at`, and the console passes it.
- **Rejected:** stamping the event, as the command line does. A block takes effect whatever its time.
- **Cost:** one more call for each action, and a look at the query of each request for events. While the clocks disagree there is no guard.
- **Test:** `OperatorCallsTest.aCallThatWasSentTooLongAgoChangesNothing`, and "an action that was given up does nothing when a paused node reads it" in `actions.test.ts`.

**Still open: after a network cut.** A model testing the console on nine nodes pressed Block at a node that had just been cut off, and got an error.
Ten seconds later it blocked and unblocked at another node. When the cut healed, the first Block was saved last. This showed in 2 of 2 rounds in which the
tenant's leader did not otherwise talk to that node, and in 0 of 5 in which it did. The likely cause, read in the code: only the node that takes a request
checks `sent_at`, and `Connection.abort` is a plain close, so the kernel goes on sending the forwarded call. No fix has been tried. `SO_LINGER` 0 in `abort`
could drop handshake verdicts that are still unsent. The other candidate is a deadline in the forwarded call. The Java client has a related gap:
writers, `send-across` and bodies over 64 KiB carry no `sent_at`. No test shows either.
