# A missing object of removals brought erased people back, and a damaged one never healed

**Found by** a model testing the archive. With one object deleted, `verify` passed and `restore --to` served an erased
person. With one damaged, `verify` failed for ever.

**Cause.** Nothing said which objects there should be, and `BarKeeper` wrote only what followed the position in its memory.

**Fix.** From the second level a name says after which position its changes begin, and how many parts came before it.
`BarsChain` works out what a listing covers. A gap or damage that a restore needs stops it until `--yes`. Each save starts
where the listing's chain breaks off, so it closes any gap from the home's floors. `verify` has such a save made, and
deletes the damaged objects. It also compares the chain's end with the home.

Naming each object's predecessor was the first idea. Ranges of positions need no special case for two leaders, for joined
objects or for a replacement.

**Cost.** One listing for each save. Older names prove nothing, so each tenant's floors are copied once more after the
upgrade is finalized. Until then a missing object shows only if it is the newest.

**Tests.** `HarmedArchiveTest` and `RemovalsChainTest`. The second showed that the first version made that copy only at a
tenant's next change.
