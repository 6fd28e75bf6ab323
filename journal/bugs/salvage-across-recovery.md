# A salvage leaves out slices from the other side of an earlier recovery (open)

- **Found by** a model testing recovery on real nodes. Both cases are older than [the fix that reads heirs' slices](reinstated-husk.md).
- **It showed** on six nodes, when a spread tenant whose log had expired was recovered, three nodes were restored from an earlier backup, and it was salvaged.
  1. If they had its home and the control group, it kept 313 of 600 old links, and none of 600 made since. With the control group on the other nodes, it kept 454 and 307.
  2. If they did not have its home, it kept 305 of 600 links. Without the recovery in between, it kept all.
- **Cause:** `HeirSlices` reads only former tenants, and only if the salvaged one was freed somewhere.
  1. The restored directory never listed the heir. Its home is gone, so the succession stays undecided and it never becomes a former tenant.
  2. The heir is the one salvaged, and was freed nowhere. The restored shards have only its predecessor's slices.
- **Failed attempts:** each raised the links kept in its test from 29 of 60 to all, and each caused something worse.
  1. Reading undecided successors too linked 15 of 60 retracted pairs, from an heir that had their older links and had never seen the `unlink`. That is [the stale heir's wrong merge](stale-heir-undoes-retraction.md), in a restore that is free of it now.
  2. Reading a former tenant's slices where the salvaged one has none brought back 31 of 60 links that a `--discard` had removed.
- **Left to try:** store with each recovery which tenant it continues, up to which position, and whether it discarded, in the directory and on every slice. That changes stored formats, and does not help earlier recoveries.
- **Tests:** in `HalfRestoredSalvageTest`, `anHeirThatTheDirectoryNeverListedGivesItsSlices` and `aPredecessorGivesTheSlicesThatCameBack` are expected to fail. `suchAnHeirUndoesNoRetraction` and `butNotIfItWasDiscarded` pass, and fail with the attempts.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
