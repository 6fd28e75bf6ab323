# A register that unmarked clones left hides later revocations (fixed in part)

- **Found by** a model testing the fixes to unmarked snapshots, on real nodes. 0.5.0 has it too.
- **It shows** after a drill on unmarked clones that could write to the archive. A key that the originals revoked later worked again after `restore --all` in two of three runs, and a later key was missing.
- **Cause:** the clones write to the originals' folder. Their catalog's version leaps, so their register can outrank all that follow, and is never deleted.
- **A side effect:** at the originals' next doubt, even a plain power loss, that register [passes for a rollback](unmarked-snapshots-miss-later-folder.md). They take a census, and archive nothing until `backup set`.
- **Fix:** a reader adds the revocations of the three versions below the highest. Revocations only grow, so that is safe whichever history is the real one. It costs up to three more reads while several versions are there.
- **A first version** passed over a lower register that could not be read. That model damaged one, and the key came back in silence. The reader now stops.
- **Rejected:** a keeper could delete the registers that its catalog never had. After a rollback that it has not noticed, those hold the only copy of later revocations.
- **Still open:** later keys, names and deletions are hidden, and so are revocations below four such registers. Clones that start again after the originals are lost delete the lower register, and the key works again. A model testing the fix showed that on real nodes.
- **Tests:** `ArchivedKeysTest.aRegisterThatUnmarkedClonesHaveLeftHidesNone`. `norDoesItHideALaterTenant` is expected to fail.
