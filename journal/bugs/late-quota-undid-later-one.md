# A quota or backup setting that was given up undid a later one

- **Found by** the model that fixed [the same bug in policies](given-up-put.md), by reading.
- **It showed** in a seeded test: a quota was held up between two nodes, a later one was confirmed, and the first then replaced it.
- **Cause:** the directory applied these changes in the order of their arrival.
- **Fix:** from level 2 they carry the time of their sending. The directory keeps the last 30 seconds of those times, and ignores an earlier change of the same setting. Its caller gets 503.
- **Rejected:** a condition on the value that the node last saw. The later call often sets that very value again.
- **Cost:** of two changes of one quota at the same moment, one can get 503.
- **Test:** `LateSettingsTest`.
