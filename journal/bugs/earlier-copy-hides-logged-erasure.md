# A tenant restored earlier hid its source's last erasure

- **Found by** a model testing the fixes to backups and restores.
- **It showed** in a cluster that had restored `shop` while the source ran. The source died with an erasure only in its archived log, and a copy made with `--to` served that person.
- **Cause:** any relative with the source's name was asked in place of the log.
- **Fix:** only the source itself is. A relative's removals come on top of the log's.
- **Cost:** such a restore may build the tenant twice.
- **Test:** `SuccessiveFoldersTest.aTenantThatWasRestoredEarlierDoesNotSpeakForItsSourcesLastErasures`.
