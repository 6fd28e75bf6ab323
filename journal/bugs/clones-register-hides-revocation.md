# A register that unmarked clones left hides later revocations

- **Found by** a model testing the fixes to unmarked snapshots, on real nodes. 0.5.0 has it too.
- **It shows** after a drill on unmarked clones that could write to the archive. A key that the originals revoked later worked again after `restore --all` in two of three runs, and a later key was missing.
- **Cause:** the clones write to the originals' folder. Their catalog's version leaps, so their register can outrank all that follow, and is never deleted.
- **A side effect:** at the originals' next doubt, even a plain power loss, that register [passes for a rollback](unmarked-snapshots-miss-later-folder.md). They take a census, and archive nothing until `backup set`.
- **Fix:** a reader adds the revocations of the three versions below the highest. Revocations only grow, so that is safe whichever history is the real one. It costs up to three more reads while several versions are there.
- **A first version** passed over a lower register that could not be read. That model damaged one, and the key came back in silence. The reader now stops.
- **Rejected:** a keeper could delete the registers that its catalog never had. After a rollback that it has not noticed, those hold the only copy of later revocations.
- **That left** later keys, names and deletions hidden, and revocations below four such registers. Clones that started again after the originals were lost deleted the lower register, and the key worked again. A model
  testing the fix showed that on real nodes.
- **Second fix:** from level 3 a register lists its catalog's leaps, and a keeper deletes only the versions that its catalog has had. A reader takes the highest, passes over those that it stems from, and repeats
  (`RegisterHeads`). Each history gets the revocations of all. If they differ in more, a restore stops until `--cluster` names one by a version that only it has had. The running cluster lists `archive_forked`.

| For readers that cannot ask, such as a census | Outcome |
|---|---|
| Unite the deletions | A tenant that a drill deleted would be missing from every later restore, also from a new folder |
| Unite the keys | A drill's keys would open production |
| Set every tenant aside | A plain power loss beside such a register takes a census, and would stop production |
| **The tenants of any history, and the keys and deletions of all** | Chosen. A cold restore sets aside a tenant that only one has deleted |

- **A first version** still let the clones' register count alone while the originals' catalog had not changed, since it then stems from theirs. The originals now take a new version when they see it. If they are lost
  within those 10 seconds, the archive is that of a cluster which moved to its clones.
- **Cost:** about 12 bytes of each register for each election, and one more listing every 10 seconds.
- **Tests:** `ClonedRegistersTest`, whose registers come from real clones, and `ArchivedKeysTest.aRegisterThatUnmarkedClonesHaveLeftHidesNone` for registers without leaps.
