# Links that a client had given up could be saved at any later time

- **Found by** the model that fixed [the late `PUT`](given-up-put.md).
- **It showed** against a scripted server: links had no `sent_at`, so a copy that the network held up never expired.
- **Cause:** asking for the time would have cost each batch a round trip.
- **Fix:** both clients keep each node's time for 5 seconds, and count on from it by their own monotonic clocks. Import and Kafka use the Java client.
- **A bug of this fix,** found by a model testing it: a long body is dated ahead, so a paused node saved it after 12 seconds. Dated events now count from the start of a standstill too (`PausedNodeTest`).
- **Rejected:** waiting 8 seconds before reporting a failure, as for decisions. It would break the deadlines of programs that send links. So a link that failed can still be saved within its 7 seconds.
- **Cost:** one small request to each node in use every 5 seconds. If the cluster's time jumps ahead, or the client's machine sleeps, links get 503 for up to 5 seconds.
- **Tests:** `ExpiringCallsTest.soDoLinks`, `test_links_are_dated_by_a_time_that_is_kept_for_a_while`, and the case after each. Two older cases had demanded undated links, and lost that line.
