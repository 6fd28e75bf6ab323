# A revert retries a weld before the stronger pairs of its event (open)

- **Found by** a model testing this round's fixes on real nodes. Release 0.5.0 keeps the merge too.
- **It shows** after `L1 K`, a wrong `L1 E`, and another key's `L2 E K`. The revert leaves E with L1, though without the range it would be L2's.
- **Cause:** `Welds.retrialOf` sorts by position alone, and welds come first. So `E K` is retried before `L2 E`.
- **No fix was tried,** as it came after the round's last changes. Ties should go by the pair's place in its event, which `LogEntry.allPairs` gives.
- **Test:** `RevertRetriesTest.oneEventsPairsAreRetriedStrongestFirst`, expected to fail.
