# One lost disk stopped a young shard

**Found by** the simulator, and shown on real nodes by a model testing the known issues. A founder heard late of a new shard, fetched a copy,
and lost power before it counted. When another founder lost its disk, the shard waited for `accept-loss`.

**Cause.** The manual blamed a founder without a record, but that one founds the shard again. This one had a record, which said "lost", as
for a damaged disk.

**Fix.** A replica that has never counted on its disk is `NEW`. When it turns out to be a founder, with the same incarnation, it has promised
nothing, and is merely unproven. Segment files go to version 4.

**Test.** `DiskEvidenceTest.aFounderThatWasStillGettingItsCopyHasForgottenNothing`.
