# After a salvage, a link that was sent again undid its retraction (narrowed)

- **Found by** a model testing [another fix of the salvage](bug-salvaged-retry-raises-mark.md) on real nodes. It is older than that fix.
- **It showed** for pairs that were retracted before a backup, and then linked and retracted again by an `unlink` dated before both. Some nodes were restored, the tenant was salvaged, and the link came again. It joined 54 to 61 of 150 pairs.
- **Cause:** a salvage skips a logged link if one of its ends is newer. The pair's record came from a shard that had gone back, so it kept the first retraction's mark, which is below that link.
- **Fix:** a skipped link raises the mark of a retracted pair to its own time. None of the 150 then joined.
- **What stays:** if that link has left the log, and the pair's record went back, nothing has its time. With an `unlink` that is dated before it, 11 to 21 of 150 such pairs joined, and about 70 if they were held and the `unlink` came after the salvage.
- **Failed attempt** at that: the ends' last sighting stood in for the mark also where a record was above the `unlink`. In the test 1 of 60 pairs still joined, in place of 15. A salvage does not know which records went back, so the guess would apply to every pair that was retracted twice, and turn away true links that are sent again afterwards. It was not kept.
- **Cost:** one more look at a record for each pair of a skipped link. It was not timed.
- **Tests:** `SalvagedMarksTest`. `alsoOfOneThatHasLeftTheLog` is expected to fail.
