# An older record of a pair hid its hold from a salvage (partly open)

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** A pair was retracted before a backup, and linked and cut after it. After a salvage the same link joined 81 of 200 again.
- **Cause.** A hold that only a profile lists was skipped if the pair had any record. That of the shard which went back had the old mark.
- **Fix.** A retraction is raised to when the end was last seen, if the profile that lists the pair as held is newer than some shard.
- **Second fix,** for an older record that is held. Its mark is raised in the same way, if its shard is no newer than the log and an end is. Raising every hold's mark would drop links that are in order.
- **Cost.** A lost link that would have confirmed such a pair by coming another day does not, when it is sent again.
- **Open:** if the record, the log entry and both ends went back, the newer mark is on no disk. A shard that went back less far than the home keeps its marks too.
- **Tests.** `SalvageTest.evenIfAnOlderShardStillHasThePairAsRetracted` and `orAsHeldWithALowerMark`. `alsoIfThatShardHasBothItsEnds` is expected to fail.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
