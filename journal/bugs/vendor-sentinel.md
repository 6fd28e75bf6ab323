# A vendor's word for "no ID" joined strangers

- **Found by** a model testing intake.
- **It showed** with `$posthog_cookieless`, which every visitor without cookies gets.
- **Cause:** no list had it.
- **Fix:** `Fillers` has it, with the older `$posthog_cklsh` and the status words of Google's AMP client ID. All were looked up in public sources. Other vendors may have words that the search did not find, and `block` stops those.
- **Test:** `LinkScreenTest.leavesOutPlaceholdersOfAnyType`.
