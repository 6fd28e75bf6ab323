# The rules' first stamps missed guests and owners

- **Found by** a model testing [the new stamps](../stamps-from-the-rules.md), before their release.
- **It showed** as Bob's ID on Ann's resent link, where 0.6.0 gave `null`: if he was a guest with nothing stronger than the phone, or if the card or email that passed on had owned her profile. It also showed as needless
  `null`: for an upgraded tenant's backlog beside a held gift, and after a wrong merge was undone.
- **Cause:** only a member at least as strong counted as somebody else, and an owner had no holder to leave. Any held pair counted as a sign of a handover before the upgrade, and any owner in between as a holder.
- **Fix:** any member that the holder never had counts. An owner is judged by its link's other identifiers, which also covers blocks and erasures of them, and replaces a note that `unlink` made. The other two rules are narrower.
- **Cost:** a phone that was on its own with a browser, then joined a login and lost that browser, gives its old link `null`. The events are the same whether the login is hers or his. `whatStaysHersKeepsItsStamps` had that story, and now gives her the phone first.
- **Not changed:** after her fast clock, his links get `null` until that time. Her resent link can have any time up to it.
- **Tests:** `HandoverStoriesTest` plays 0.6.0's stories at both levels. `StampsTest.herResentLinkGetsNobody`, `butNotIfNobodyElseHasIt` and `aHeldGiftCostsNoStampOfALinkFromBeforeTheUpgrade`, in `graph`. The property now demands `null` beside a newcomer too.
  Both judges now take `null` for a late link whose other identifier has gone, and the property takes the ID of a login that was there at the time.
