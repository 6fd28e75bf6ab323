# A move of disks put an older quota back

- **Found by** a model testing the fixes to recovery.
- **How it showed.** A restored cluster got a new quota, and a second restore undid it.
- **Cause.** Every later folder counted as newer, though a census had taken it.
- **Fix.** After any earlier census, a folder's register needs a higher version than the backup. At the first level, or from another cluster's folder, a newer quota may then not come back.
- **Test.** `EarlierFolderTest`.
