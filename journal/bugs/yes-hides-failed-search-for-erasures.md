# `--yes` hid a failed search for the last erasures

- **Found by** a model reading the fixes to restores.
- **It showed** when the archive was away for a while during `restore --to --yes`. The restore succeeded, and served a person whose erasure only the log had.
- **Cause:** `--yes` swallowed every failure of `LatestRemovals`, whatever it had been given for.
- **Fix:** a failure that may pass now fails the tenant. Every loss that `--yes` did accept is named in its result, from level 2.
- **Cost:** such a restore must be run again.
- **Test:** `SuccessiveFoldersTest.consentToALossIsNoneToAnOutageThatHidesTheLastErasures`.
