# A redelivered confirmation undid a revert

- **Found by** a model reviewing the features of 0.6.0, and traced by one testing the known bugs.
- **It showed** when a bad link had confirmed a friend's email and was reverted. The same link, with its first `ts`, confirmed the pair again, and could merge the friend.
- **Cause:** any change of a pair's flags counted as news, and a withdrawal had no time. `AliasesTest` skipped confirmed links, which hid it.
- **Fix:** a withdrawal or a doubt stores the pair's mark as its past, and `News` counts only a confirmation above that. See [the seventh edition](../seventh-edition.md).
- **Cost:** one more entry in the pair table for each withdrawal. A true confirmation must be newer than the links that the pair had then.
- **Tests:** `RedeliveryPropertiesTest`, and `AliasesTest`, which now redelivers every event.
