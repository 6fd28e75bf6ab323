# A note of another directory was taken for a reboot

**Found by** a model testing disks. A node ran on an empty directory because its volume was not mounted, caught up, and acknowledged writes.
Given its volume back, it took that for a reboot, and with `--trust-disk` voted at once. The writes were lost.

**Cause.** `SyncNote` ignored a note whose directory identity differed.

**Fix.** The note names the node that wrote it, in half of a field that never used it. A note of the same node for another directory marks
the disk as old. One of another node does not, so volumes may still be swapped between machines. `init` erases the note.

**Tests.** `DiskEvidenceTest.aDirectoryIsOldIfItsNodeHasSinceRunOnAnotherAtThatPath` and `butNotIfAnotherNodeHas`.
