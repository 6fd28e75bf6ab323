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
- **Left:** originals that were stopped when a rehearsal began and when it ended. If they did not run between, their disks and notes are those of a cluster that moved to the clones and wrote there, which must not serve.
- **Tests:** `ClonedVolumesTest`, `UnseenRollbackTest.norOneWhoseCloneBeganBesideIt`, `MemoryNoteTest.anOriginalSeesACloneThatHasRunInItsPlaceSinceAReboot` and the case after it. Six real nodes with two loops each showed both bugs before the fix, and neither after it.
