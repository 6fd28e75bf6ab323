# A restore called an earlier deletion new

- **Found by** a model checking a record against the promises. [A fix](paused-restore-revives-deleted-tenant.md) brought it, and no release has it.
- **It showed** when a lone snapshot of a deleted tenant was restored through a node that was still cut off. It failed with "has been deleted since the restore began".
- **Cause:** every deletion that the node had not heard of at the start counted as new.
- **Fix:** one whose [date](late-deletion-passes-put.md) is over a second before the start does not. The start is the earlier of two estimates, so that one wrong clock revives nothing.
- **Cost:** none. Before `upgrade finalize`, or once a later setting has pushed the date out, the first try still fails.
- **Test:** `RemadeTenantTest.aRestoreThroughANodeThatMissedAnEarlierDeletionGoesOn`.
