# Running clones stalled their originals, and a reboot hid a clone

- **Found by** a model testing [the rule about newer notes](volume-left-for-a-clone.md) on real nodes. No release has the stall.
- **It showed** in two ways. Originals that restarted during a rehearsal on unmarked clones were all old, so every group stalled. And after a reboot, originals served without the writes of clones that had run in their place.
- **Cause:** the notes' times were asked whether a clone had replaced a directory or run beside it, which they cannot tell.
- **Fix:** a start sees from a note's lock whether its directory is in use, and its own note remembers that until the next reboot. A later clone makes a directory old only if it has stopped, and never started beside another.
  Otherwise it only takes the proof away, so a roll call decides. A directory without a note now reads all others.
- **The same area:** a node's second loop freed the first one's lock by reading its note. A process no longer opens its own notes twice.
- **A bug of this fix,** found by a model testing it: the originals' own memory of a rehearsal counted too, so a later move to new clones went unseen. Only the clone's now counts.
- **Rejected:** never making a directory old. That is simpler, but a cluster that returns to all its old volumes would lose writes in silence. Ignoring running clones would prove a disk whose clone is acknowledging writes.
- **Cost:** a restart beside an unmarked clone can count as a reboot.
- **A third bug:** originals that were stopped when a rehearsal began and when it ended still stalled. From level 2, a clone's note says whether it has logged anything but housekeeping, and an unused
  one only takes the proof away. Whatever a client was told is in the logs of two nodes, whose originals are then old.
- **Its second reader** found that 0.5.0 would misread that bit, so a node sets it only if it starts at level 2. A frame that a crash kept out of the note, or a used clone at a third path, also passed for unused.
- **Left:** such a rehearsal at level 1, or one that writes or moves replicas. Its disks and notes are those of a cluster that moved to the clones and wrote there, which must not serve.
- **Tests:** `ClonedVolumesTest`, `UnmarkedClonesTest`, `UnseenRollbackTest.norOneWhoseCloneBeganBesideIt`, `MemoryNoteTest.anOriginalSeesACloneThatHasRunInItsPlaceSinceAReboot` and the case after it. Six real nodes with two loops each showed the first two bugs before the fix, and neither after it. With the third fix, three real nodes served after clones that had only read, and waited after clones that had written.
