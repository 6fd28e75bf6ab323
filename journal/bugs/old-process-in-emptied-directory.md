# An old process deleted the log of the node that followed it

Fixed.

During a benchmark, one loop's scrub found seven of its live segments missing, and the eighth overwritten. No answer was wrong.

**Cause.** The nodes of an earlier run were still alive, on other ports and with the same paths. The script had deleted their directories, and with those their locks.
A node opens, renames and deletes by path, so they went on doing that among their successors' files. We found the processes, but did not catch one in the act.
An operator who empties the directory of a node that only seems dead would meet the same.

**Fix.** Before it names a file, a node checks that `lock`, if there is one, is still the file that it locked. Otherwise the call fails, as on a broken disk.
A successor that starts between the check and the call has no files yet.

**Test.** `FileDiskTest.leavesAloneTheFilesOfANodeThatStartedAfterItsDirectoryWasEmptied`.
