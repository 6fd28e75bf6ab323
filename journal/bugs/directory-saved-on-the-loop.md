# Saving the directory stopped a node whose volume was frozen

**Found by** a model checking known issues (k11-frozen-disk-late). Every call through the node took as long as the freeze.

**Cause.** The file was opened, written and renamed on the loop.

**Fix.** All of that runs on the disk's threads.

**Test.** `CatalogFileTest.savingTouchesNoFileOnTheLoop`.
