# A census waited for a folder that was rightly deleted

- **Found by** a model testing the fixes to recovery.
- **How it showed.** It never ended once the cluster's earlier folder was deleted, or lay at another URL.
- **Cause.** The check for unmounted archives calls any missing folder unreachable.
- **Fix.** The census passes over an earlier folder if the archive has others. After a cold restore, a tenant with no snapshot in those is in doubt. It costs a few listings.
- **Test.** `EarlierFolderTest`.
