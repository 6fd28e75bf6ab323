# A console action that had timed out undid a newer one

- **Found by** a model testing the console in a browser.
- **It showed** when an Unblock went to a paused node. The operator went on at another node and blocked the identifier. The first node woke, read the request from its socket, and lifted the block.
- **Cause:** [`sent_at`](late-put-undoes-policy.md) was not taken for events, and the console's had no time, so they counted as new.
- **Fix:** `POST T/events` takes `sent_at`, and the console passes it.
- **Rejected:** stamping the event, as the command line does. A block takes effect whatever its time.
- **Cost:** one more call for each action, and a look at the query of each request for events. While the clocks disagree there is no guard.
- **Test:** `OperatorCallsTest.aCallThatWasSentTooLongAgoChangesNothing`, and "an action that was given up does nothing when a paused node reads it" in `actions.test.ts`.

## After a network cut

- **Found by** a model testing the console on nine nodes.
- **It showed** when Block was pressed at a node that had just been cut off, and got an error. Ten seconds later the operator blocked and unblocked at another node. When the cut healed, the first Block was saved last.
- **Cause:** only the node that took a request checked `sent_at`. Its kernel went on sending the forwarded call. Also, a node that is cut off answers 503 long before the 7 seconds are over, and clients took that for the end.
  The Java client passed no `sent_at` for writers, `send-across` and bodies over 64 KiB, or if the one node that it asked had no time.
- **Fix:** a forwarded change names its deadline on the *receiver's* monotonic clock, which every reply shows (`PeerClocks`). The receiver, a relay and the leader's queue each drop it after that.
  The client passes `sent_at` with whatever may hold an event other than a link, dates a long body for when it will have arrived, and asks other nodes for the time. It and the console report a failure that leaves doubt only once the attempt has expired.
- **Rejected:** `SO_LINGER` 0, which does not reach a proxy or a paused receiver. A deadline in the cluster's time would fail writes wherever two nodes' majorities of clocks differ.
- **Cost:** 16 bytes in each message of a call, and a second send to a node that has not been heard since its start or for minutes. One more round trip for a writer's request that has a decision.
  Such a failure is reported up to 8 seconds later, or 18 for a long body. In return the client no longer waits between two attempts at events.
- **Limit:** while no node has a time, calls still go without `sent_at`, since an operator must be able to act then. Such nodes take no events.
- **Test:** `LateCallsTest`, `ExpiringRequestTest`, `ExpiringCallsTest`, and "a failure that leaves an action in doubt is shown only once it has expired" in `actions.test.ts`.
