# Wrong clocks that heard only each other dated events and snapshots

- **Found by** the tests left over from [the fix for expiry](minority-of-clocks-expires-cookies.md).
- **It showed** when two of five nodes had the same wrong time and started alone. They dated unlinks and erasures that had no time of their own. Slow clocks also took a sound sender's time to be in the future, so its events were refused for good, or saved with the time 0. A snapshot that slow clocks dated could later replace the one that the window of restores begins with.
- **Cause:** only removals waited for the whole cluster's vote.
- **Fix:** without that vote, a request gets 503 if one of its events has no time, or one ahead of the node's, and other events are still taken. Routine snapshots wait. One that a restore needs, or an operator asks for, repeats the date of the last, and pruning lets such a one replace none.
- **Failed attempt:** beginning no snapshot at all. Simulator seeds 27 and 46 failed: with clocks that never agreed, a new tenant was never archived. That would have traded a day of the window for the newest data.
- **What made that safe to demand:** the vote was too easily lost for anything but removals to wait on it.
  - It was taken again every ten minutes, and answers slower than 500 ms counted against it, so overload would have stopped such events. Now only a clock that disagrees undoes a verdict. Removals therefore also go on while half of the nodes are down, until a restart.
  - A verdict was dropped when a starting node read its first peer, and the next poll came a second later. Now it stands if the peers agree with it, polls are 200 ms apart at first, and a node is not ready without one for up to 10 seconds.
- **Wrong guess:** that links without a time are dated by their receipt. They get the time 0, so the first check, of that flag alone, missed every link.
- **Left:** such nodes' time is still logged as the `received_at` of the events that they take. If they are fast, they believe a sender whose clock is fast too. [Fixed later](unconfirmed-clock-believes-a-fast-sender.md), by nearly the option below.
- **Option that lost:** refusing all events. It is one line, but a cluster of two zones that restarts without one would then take nothing.
- **Cost:** nodes that restart while half of the members or zones are down take no such events and no routine snapshots, until enough are started or decommissioned. `status` says so after 15 seconds.
- **Test:** `ClockZonesTest`, `WrongClocksTest` and `StrainedClusterTest.aClockThatTheClusterHasNotConfirmedDatesNoEvent`.
