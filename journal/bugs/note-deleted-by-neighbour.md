# A node deleted the notes of nodes whose directories it could not see

- **Found by** a model testing disks on real nodes.
- **It showed** when nodes of one user shared `/dev/shm` but not their mounts. After another node's start, a restart counted as a reboot, so two nodes waited for the third. Nothing was lost.
- **Cause:** each start deleted the notes whose directories did not exist in its own view.
- **Fix:** a note also names the directories above its own, by device and inode, and is deleted only if one of those very directories lacks it. A running node also locks its note.
  The lock alone would not do: the note matters most while its node is stopped.
- **Cost:** some notes of deleted directories stay until the next reboot, at one page each: those of earlier releases, and those whose whole file system is gone. A neighbour that runs 0.3.0 leaves the new notes alone.
- **Limit:** a note is named after its directory's path, so such nodes still need different paths.
- **Test:** `MemoryNoteTest.butNotThatOfARunningNodeWhoseDirectoryIsOutOfSight` and `norThatOfAStoppedOneWhoseVolumeIsNotMountedHere`.
