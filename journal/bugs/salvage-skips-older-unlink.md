# A salvage skipped an unlink that is older than its link

- **Found by** a model testing [the fix of the log's end](salvage-judges-log-anew.md), which caused it.
- **It showed** as a retracted identifier that is back in its profile, if an `unlink` after the backup split nothing and had a `ts` below the pair's mark, and both the pair and the profile were on shards that went back.
- **Cause:** `TailEvents.retraction` took such an `unlink` for a repeat, since neither leaves a change.
- **First fix:** such an `unlink` always counted. A true repeat in the log's end then cut a link that was made again after its first delivery, and repair could give what it had freed to a stranger.
- **Fix:** the log [keeps each event's outcome](salvage-judges-log-anew.md), so a duplicate is known for one. Where it has none, the `unlink` still counts.
- **Rejected:** the event's time cannot tell the two apart, since both are below the link's. Nor can the remembered IDs: a shard that lacks nothing has the ID in either case.
- **Tests:** in `SalvageTest`, `anUnlinkThatIsOlderThanItsLinkIsKept`, `aRepeatedUnlinkCutsNothingThatWasLinkedAgain` and `norALinkFromTheEndOfTheLog`; `SalvagedOutcomesTest.aRepeatedUnlinkMakesNoRoomForAStranger`.
