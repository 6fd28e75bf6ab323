# A node with an unconfirmed clock logged its time, and believed a fast sender

- **Found by** reading what [an earlier fix](unconfirmed-clocks-date-events.md) had left.
- **It showed** in a test of the API with a clock that is unconfirmed. A link dated by that clock was saved, and had it as `received_at`. If both clocks are a year fast, so is the link's mark, and the tenant's present. An unlink then keeps the pair apart for a year.
- **Cause:** the node took every event that was not ahead of its own time, which is the very thing in doubt.
- **Fix:** such a node takes only an `erase`, `unlink` or `block` with a time, and logs it without a time of receipt. These cannot wait, and a time that is too late only keeps people apart for longer. No rule reads their time of receipt. All else gets 503, which senders repeat. A node of 0.5.1 shows that time as 0, so no format changes.
- **Option that lost:** taking links too, with no time of receipt, so that the rules treat each as from a fast clock. That spares the tenant's present, but the mark is still a year ahead, and past a million identifiers the present moves after all.
- **Also lost:** taking what is dated before the last confirmed time plus the node's uptime. That is a sure bound, but needs a saved time, and delays live events by the length of the outage anyway.
- **Cost:** a node that restarts while half of the members or zones are down takes no links until enough are started or decommissioned. Nodes that kept running keep their verdict, and `status` lists `clock` after 15 seconds.
- **Not changed:** a `policy` entry has the time by which the home orders changes. `revert` does not read it.
- **Test:** `StrainedClusterTest.aClockThatTheClusterHasNotConfirmedDatesNoEvent`.
