# A revert in halves retracted an older pair

- **Found by** a model testing `revert` on real nodes.
- **It showed** when the first half of a deploy parted a pair, and the second linked it again. Reverting the whole kept it, and reverting the halves did not.
- **Cause:** the pair was held when the second half began, so that half's revert rightly takes it. Nothing gave it back.
- **Fix:** a plan reads on to the end of the log. It releases a pair from before its range that has linked again, and that only another revert has taken since. If both profiles have a login, an email or a phone by then, it names the pair instead, since a release overrides the rules.
- **Cost:** the pair returns as confirmed. Entries from before the fifth edition lack what this needs.
- **Test:** `RevertStoriesTest.halvesKeepWhatTheWholeKeeps` and `RevertPropertyTest`.
