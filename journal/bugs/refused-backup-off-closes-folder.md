# A refused `backup off` closed the folder in use

- **Found by** a model testing the fixes to backups and restores.
- **It showed** when one upload took 4 seconds. The command was refused and backups went on, but a later restore said that the cluster had left the archive.
- **Cause:** the mark `closed` comes before the change, and stayed if the change never came. No release had it.
- **Fix:** `StrayMarks` deletes a mark that two checks in a row have seen while the folder is in use. The command may be repeated at that moment, so it marks again after its change, and so does the deleter if the setting has changed. The first version refused such a command, since its create found a mark that was gone when read.
- **Left:** the mark stays for about 20 seconds, or for good in a store that refuses deletes. A restore then asks needlessly.
- **Cost:** one more store call when leaving, and a listing in place of a read every 10 seconds.
- **Test:** `LeftArchiveTest.theMarkOfARefusedCommandIsTakenBack` and `aCommandThatIsRepeatedAsItsMarkIsTakenBackStillLeavesOne`.
