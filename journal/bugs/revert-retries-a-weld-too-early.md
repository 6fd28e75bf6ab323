# A revert retries a weld before the stronger pairs of its event

- **Found by** a model testing this round's fixes on real nodes. Release 0.5.0 keeps the merge too.
- **It shows** after `L1 K`, a wrong `L1 E`, and another key's `L2 E K`. The revert leaves E with L1, though without the range it would be L2's.
- **Cause:** `Welds.retrialOf` sorted by position alone, and welds came first. So `E K` was retried before `L2 E`.
- **Fix:** ties go by the pair's place in its event. The client keeps a number for each later pair of a suspected profile.
- **Test:** `RevertRetriesTest.oneEventsPairsAreRetriedStrongestFirst`.

## With a gift

A model testing that fix added a gift order, `L2 F`, on real nodes.

- **The merge stays (open),** as in 0.5.0. Of two plain emails that wait, neither joins, so `L2 E` links nothing and `E K` then does. No fix was tried. `aLaterGiftDoesNotLeaveHerEmailWithAnotherHolderOfHerCard` is expected to fail.
- **A split that 0.5.0 lacked (fixed).** After `L C`, a wrong `E C`, `L E C` and `L F`, her email had no login. `E C` counted as a rival as old as `L E`, since only positions were compared. One order now serves both the retries and that question. `herEmailKeepsItsPlaceBeforeAWeakerPairOfItsOwnEvent` shows it.
- **Not traced.** It compared 4,104 reverted scenes with twins that never had the wrong event, before this last fix. 1,772 differed, and 1,836 on 0.5.0. A27 allows some of that. In 458, her login and email were split only in the new code. The distrust that causes those is kept, because it closes a wrong merge.

**Settled later.** The sixth edition [distrusts every match](revert-keeps-the-ranges-confirmations.md) beside a wrong pair.
