# A volume that its node had left for a clone was still proven

- **Found by** a model that reopened [the directory that was left behind](k2-left-behind-directory.md).
- **It showed** in a seeded test. With one node away, a second moved to a clone of its volume at another path, was truly vouched for, and acknowledged writes. Started on the original, it served without them.
- **Cause:** each path has its own note. Copied files are safe, since they count only after a roll call, in which every member learns of the new run.
- **Fix:** a start also reads the machine's other notes. One of the same node and directory with a later segment makes the disk old.
- **A bug of this fix,** found by a model testing it: a rehearsal on unmarked clones made the running originals old at their next start. Only notes that are newer than the directory's own now count.
- **Cost:** originals that were stopped throughout such a rehearsal are old, and need a restore. Marked clones are harmless.
- **Left:** a clone that ran on another machine, which [looks like a restart](../disks-that-look-alike.md).
- **Two more bugs** led to [another rule](clones-stall-their-originals.md).
- **Tests:** `UnseenRollbackTest.norAVolumeThatItsNodeLeftForAClone` and `MemoryNoteTest.andSeesOthersOnlyWhileTheyAreNewer`.
