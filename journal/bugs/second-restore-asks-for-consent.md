# A second restore asked for a consent that it did not need

**Found by** a model that reviewed 0.6.0.

**How it showed.** A cluster without an archive, which had read another URL before, restored one tenant. The next from the same folder was
refused, since an heir had gone on without that archive.

**Cause.** That heir was the cluster itself. It signs its mark with its folder's ID, and had no folder.

**Fix.** Without a folder it signs with a hash of the cluster's ID. Older releases read any signature as another's. There is no cost.

**Test.** `LeftArchiveTest.alsoIfItHasRestoredFromAnotherUrl`.
