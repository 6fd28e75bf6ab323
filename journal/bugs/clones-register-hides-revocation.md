# A register that unmarked clones left hides later revocations (open)

- **Found by** a model testing the fixes to unmarked snapshots, on real nodes. 0.5.0 has it too.
- **It shows** after a drill on unmarked clones that could write to the archive. A key that the originals revoked later worked again after `restore --all` in two of three runs, and a later key was missing.
- **Cause:** the clones write to the originals' folder. Their catalog's version leaps, so their register can outrank all that follow, and is never deleted.
- **A side effect:** at the originals' next doubt, even a plain power loss, that register [passes for a rollback](unmarked-snapshots-miss-later-folder.md). They take a census, and archive nothing until `backup set`.
- **No fix was tried.** A keeper that has ruled out a rollback could take the revocations of registers that its catalog never had, and delete them.
- **Test:** `ArchivedKeysTest.aRegisterThatUnmarkedClonesHaveLeftHidesNone` is expected to fail.
