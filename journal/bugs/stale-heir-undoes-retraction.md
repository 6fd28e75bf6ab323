# A salvage took a link from an heir that had never seen its retraction (narrowed)

- **Found by** a model testing [the fix that reads heirs' slices](reinstated-husk.md) on real nodes. That fix brought it in.
- **It showed** when a home's nodes were restored from an older backup, the tenant was recovered, and they were then restored from a newer one. A salvage linked 135 of 600 pairs whose `unlink` was in the log.
- **Cause:** an heir counts as newer by its position, but this one had branched off before the unlinks, and was ahead only by its leap. A salvage lets no entry touch a newer profile.
- **Fix:** an `unlink` in the log cuts any link whose mark is below its time, since a source that had seen it could not have that mark.
- **What stays:** an `unlink` that is dated no later than its link leaves no such sign. Nor does one that has left the log and every shard. It would take each heir's branching point, which only its lost home knew. Cutting an heir's link at every `unlink` would split each pair that was linked again later.
  The heirs' fix stays, since without it this story kept only half of the other links, and before that none.
- **Cost:** none.
- **Tests:** in `ReinstatedSalvageTest`, `aRetractionInTheLogCutsTheLinkOfAnHeirThatNeverSawIt` and `butNotOneThatTheHeirHasMadeAgainSince`. `alsoOneThatIsDatedNoLaterThanTheLink` and `alsoOneThatHasLeftTheLog` are expected to fail.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
