# After a salvage, a link that was sent again undid its retraction (narrowed)

- **Found by** a model testing [another fix of the salvage](bug-salvaged-retry-raises-mark.md) on real nodes. It is older than that fix.
- **It showed** for pairs that were retracted before a backup, and then linked and retracted again by an `unlink` dated before both. Some nodes were restored, the tenant was salvaged, and the link came again. It joined 51 to 61 of 150 pairs.
- **Cause:** a salvage skips a logged link if one of its ends is newer, and takes that end's last sighting for the mark. It did not if the pair's record was above the `unlink`. But that record came from a shard that had gone back, and was below the link.
- **Failed attempt** (44e1959f): a skipped link raised the mark to its own time. That closed this case, but the raised mark then switched off the guess for a later link. A tester joined 48 to 55 of 150 such pairs, against none before, so it was undone.
- **Fix:** the guess is skipped only if the record has just the time of the `unlink`. Neither tester's case then joined any.
- **What stays:** if the link has left the log, and neither the pair's record nor a newer end has its time, the mark is too low. With an `unlink` that is dated before the link, 11 to 25 of 150 such pairs joined, and about 70 if they were held and the `unlink` came after the salvage.
- **Cost:** a pair whose record is above a logged `unlink`, as after a second one, may count as retracted at its ends' last sighting. A true link that is older than that and comes after the salvage is `stale`.
- **Tests:** `SalvagedMarksTest`. `alsoOfOneThatHasLeftTheLog` is expected to fail.
