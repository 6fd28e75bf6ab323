# `idgraph up` did not sync its directory

- **Found by** a model reading the code, as a lead.
- **How it showed.** Only in a record of the syncs: none was of the new directory's parent, or followed the writing of `cluster.properties`. A power loss could take the whole cluster, or leave an empty layout that `up` refuses. No power loss was staged.
- **Cause.** `up` made the directory itself, before the code that would have synced it, and renamed the layout into place unsynced.
- **Fix.** Both go through `OwnerOnly`, as the nodes' files do. A new directory is therefore its owner's alone.
- **Test.** `UpAndDownTest.aNewClustersDirectoryAndLayoutAreSynced`.
