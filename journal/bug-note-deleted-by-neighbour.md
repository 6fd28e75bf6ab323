# A node deletes the notes of nodes whose directories it cannot see (open)

- **Found by** a model testing disks on real nodes.
- **It shows** when nodes of one user share `/dev/shm` but not their mounts. After another node's start, a restart counts as a reboot, so two nodes wait for the third. Nothing is lost.
- **Cause:** each start deletes the notes whose directories do not exist in its own view.
- **No fix was tried,** for lack of time. A running node could lock its note, or only old notes be deleted.
- **Test:** `MemoryNoteTest.butNotThatOfARunningNodeWhoseDirectoryIsOutOfSight`, expected to fail.
