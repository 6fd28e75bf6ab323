# A tenant that got its name back was salvaged without its freed slices (partly open)

- **Found by** a model testing recovery on real nodes. [The fix for restores around a recovery](restore-drops-recovered-tenant.md) had brought it in.
- **It showed** when a spread tenant whose log had expired was recovered, and only its home's nodes were then restored from an earlier backup. A salvage kept 33% of its links, and before that fix 66%.
- **Cause:** the old tenant took the name back, though it had been freed on the shards that did not go back. A salvage read only its slices. Those of its heir, which had the rest, were freed once the salvage was done.
- **Fix:** if a tenant has been freed on some shard, its salvage also reads its heirs' slices, on every shard (`HeirSlices`). They are its own records at a later moment, which a salvage already handles: the newest go first, and two moments are never joined.
  A former tenant counts as an heir only if it has records where the tenant was freed, or past the end of its log, so nothing comes back that an earlier `--discard` removed. A copy that was only begun is left out.
- **Rejected:** leaving the name with the heir unless the old tenant is whole. That loses the restored shard's links, the block list and the policy, and keeps less the more shards are restored.
- **What stays:** an heir that came from a salvage or has moved ranges divides the records in another way. What it had on the restored shard, and the old tenant on a freed one, is on no disk: 8 of 60 links in the test, and a quarter on six real nodes of which three were restored, where each tenant alone had about half. Restoring the other nodes too brings them back.
  [Two other restores of only some nodes](salvage-across-recovery.md) still lose links.
- **Cost:** one byte in two replies between nodes. Such a salvage asks every shard once for each former tenant, and waits for a stalled one.
- **Test:** `ReinstatedSalvageTest`. Without the fix it kept 13 of 60 links, and with it all. `anHeirThatWasSalvagedGivesWhatItHas` demands over three quarters, and `andNoOldLinkIsLostWithIt`, which demands all, is expected to fail.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
