# After a salvage, a link that was sent again undoes its retraction (open)

- **Found by** a model testing [another fix of the salvage](salvaged-retry-raises-mark.md) on real nodes. It is older than that fix.
- **It showed** for pairs that were retracted before a backup, and then linked and retracted again by an `unlink` dated before both. Some nodes were restored, the tenant was salvaged, and the link came again. It joined 51 to 61 of 150 pairs.
- **Cause:** a salvage skips a logged link if one of its ends is newer, and takes that end's last sighting for the mark. It did not if the pair's record was above the `unlink`. But that record came from a shard that had gone back, and was below the link.
- **First attempt** (44e1959f): a skipped link raised the mark to its own time. That closed this case, but the raised mark then switched off the guess for a later link. A tester joined 48 to 55 of 150 such pairs, against none before, so it was undone.
- **Second attempt** (e90c804b): the guess was skipped only if the record had just the time of the `unlink`. Neither tester's case then joined any. But more guesses [drop more of a block's cuts](salvage-guess-drops-cut.md): a third tester gave a stranger her phone in 130 to 135 of 150 cases, against 71 to 85 before. It was undone too.
- **Neither helped** if the link has left the log, and no record or newer end has its time. With an `unlink` that is dated before the link, 11 to 25 of 150 such pairs join, and about 70 if they were held and the `unlink` comes after the salvage.
- **Tests,** expected to fail: in `SalvagedMarksTest`, `aRetractionKeepsTheMarkOfALaterLinkInTheLog` and `alsoOfOneThatHasLeftTheLog`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
