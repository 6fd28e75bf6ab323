# A `PUT` that was given up made a deleted tenant again

- **Found by** a model testing the fixes to tenants' names. One of those brought it, and no release has it.
- **It showed** with a `PUT` that waited behind a cut while the tenant was deleted.
- **Cause:** the gateway refreshed its directory, found the tenant gone, and created it.
- **Fix:** it then answers 503, unless the call is under 250 ms old and its client still waits.
- **Cost:** one more attempt for a slow call that makes a successor through a node which has missed the deletion.
- **Later:** [deletions got dates](late-deletion-passes-put.md).
- **Tests:** `LatePolicyTest.oneThatWaitedBehindACutUndoesNoDeletion`.
