# A revert retries a weld before the stronger pairs of its event

- **Found by** a model testing this round's fixes on real nodes. Release 0.5.0 keeps the merge too.
- **It shows** after `L1 K`, a wrong `L1 E`, and another key's `L2 E K`. The revert leaves E with L1, though without the range it would be L2's.
- **Cause:** `Welds.retrialOf` sorted by position alone, and welds came first. So `E K` was retried before `L2 E`.
- **Fix:** ties go by the pair's place in its event. The client keeps a number for each later pair of a suspected profile.
- **Test:** `RevertRetriesTest.oneEventsPairsAreRetriedStrongestFirst`.
