# A salvage skips an unlink that is older than its link (open)

- **Found by** a model testing [the fix of the log's end](bug-salvage-judges-log-anew.md), which caused it.
- **It shows** as a retracted identifier that is back in its profile, if an `unlink` after the backup split nothing and had a `ts` below the pair's mark, and both the pair and the profile were on shards that went back.
- **Cause:** `TailEvents.retraction` takes such an `unlink` for a repeat, since neither leaves a change.
- **Not tried yet:** applying it always, which would instead cut the links that followed a true repeat; or applying it once a later split shows that the pair was gone.
- **Test:** `SalvageTest.anUnlinkThatIsOlderThanItsLinkIsKept`, expected to fail.
