# The manual's advice after a loss could cut a sound link

- **Found by** a model reading the manual as an operator.
- **It showed** on real nodes: an `unlink` that arrives after a link with a later `ts` retracts the pair, and that link is `stale` when it is sent again.
- **Cause:** that is the rule, since a retraction must work whatever time a link claims. But the manual said to send all recent events again, and a lost `unlink` is not known as a duplicate. After a salvage none is.
- **Fix:** the manual says to leave out an `unlink` or `block` that has been undone since, and how to mend one that was sent.
- **Cost:** none.
- **Test:** none, as no code changed.
- **Still open.** [A fix was built and undone](../lookalike-events.md), since it merged strangers. `LookalikeEventsTest` shows both.
