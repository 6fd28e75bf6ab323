# A drill on copied disks was taken for production's heir

- **Found by** a model testing the fixes to restores.
- **It showed** as in [the first case](drill-taken-for-heir.md), but with a cold restore as the drill. A recovery also followed a drill's folder without saying so.
- **Cause:** only `restore` wrote and read the notes of forks.
- **Fix:** a census that claims an era writes them too. Its tenants keep their lineages, so the era of their oldest snapshot says which note is theirs. A recovery from another cluster's outlived folder names the doubt, and needs `--yes`.
- **Rejected:** matching only the census's own era. A second tester showed that the usual drill recovers its tenants into a later one, and that deleted tenants were passed over.
- **Also rejected:** sparing a source that has run `backup off`, since the later folder may be its own. A drill that had recovered or deleted a tenant then won unasked.
- **Cost:** a listing of each folder's log in such a census. A restore can also ask for `--cluster` needlessly, if after a drill production itself has begun a new folder, and has recovered or deleted a tenant.
- **Test:** `OutlivedColdDrillTest`.
