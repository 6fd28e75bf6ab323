# A trial copy's erasures counted for another copy of its name

- **Found by** a developer reading the fix for deleted trial copies.
- **It showed** when two clusters each made a copy named `before`. A person who was erased in one was missing from a restore of the other.
- **Cause:** removals went by name and root, in the archive and for a living namesake.
- **Fix:** they follow the rule for deletions: both tenants must have the name from a common forebear.
- **Cost:** none.
- **Test:** `SuccessiveFoldersTest.norDoItsErasuresCountForThatCopy`.
