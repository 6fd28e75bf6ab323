# A salvage skipped an unlink that is older than its link

- **Found by** a model testing [the fix of the log's end](bug-salvage-judges-log-anew.md), which caused it.
- **It showed** as a retracted identifier that is back in its profile, if an `unlink` after the backup split nothing and had a `ts` below the pair's mark, and both the pair and the profile were on shards that went back.
- **Cause:** `TailEvents.retraction` took such an `unlink` for a repeat, since neither leaves a change.
- **Fix:** such an `unlink` always counts.
- **Cost, which is open:** a true repeat in the log's end now cuts a link that was made again after its first delivery. That is a split in place of a wrong merge. Two tests had forbidden it, and those parts of them are now expected to fail. Applying the `unlink` only once a later split shows that the pair was gone would keep both, but would still lose the retraction where no split follows; it was not tried.
- **Tests:** `SalvageTest.anUnlinkThatIsOlderThanItsLinkIsKept`; expected to fail are `aRepeatedUnlinkCutsNothingThatWasLinkedAgain` and `norALinkFromTheEndOfTheLog`.
