# The revert of a cookie merged a customer with a gift's recipient

- **Found by** a model testing [an earlier fix](doubt-outlived-its-cause.md), which caused it.
- **It showed** when her own email had been erased alone, or her phone had expired, after the gift was held.
- **Cause:** a revert retried the pairs held beside any wrong link, and knew only unlinks and parts as other ends of a doubt's cause.
- **Fix:** only a wrong link with an email or phone leads to retries. No pair is retried that was held before the log's last erasure or expiry. Somebody else's `hold` counts as a cut.
- **Wrong guess:** that an erasure can be treated like an unlink. Its identifier is in no profile afterwards, so it would match nothing.
- **Cost:** after anybody's erasure or expiry, her own email that came after a wrong one stays held, as in 0.5.0.
- **Test:** in `RevertStoriesTest`, the two `aGiftStaysHeldThough…`.
- **Still open:** a stranger's held card that brings her a first email joins at the split (`theRevertOfACookieRetriesNoStrangersCard`). In 0.5.0 it joins without a revert.
