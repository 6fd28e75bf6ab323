# An older record of a pair hid its hold from a salvage (partly open)

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** A pair was retracted before a backup, and linked and cut after it. After a salvage the same link joined 81 of 200 again.
- **Cause.** A hold that only a profile lists was skipped if the pair had any record. That of the shard which went back had the old mark.
- **Fix.** A retraction is raised to when the end was last seen, if the profile that lists the pair as held is newer than some shard.
- **Open:** an older record that is held keeps its lower mark. The salvage does not note which shard a record came from, and raising every hold's mark would confirm or drop links that are in order. Noting that would fix it.
- **Tests.** `SalvageTest.evenIfAnOlderShardStillHasThePairAsRetracted`. `orAsHeldWithALowerMark` is expected to fail.
