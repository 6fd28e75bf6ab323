# The revert of a cookie merged a customer with a gift's recipient

- **Found by** a model testing [an earlier fix](doubt-outlived-its-cause.md), which caused it.
- **It showed** when her own email had been erased alone, or her phone had expired, after the gift was held.
- **Cause:** a revert retried the pairs held beside any wrong link, and knew only unlinks and parts as other ends of a doubt's cause.
- **Failed attempt:** retrying nothing that was held before the log's last erasure or expiry. A tenant with expiry then got hardly any retries.
- **Fix:** a revert clears no doubt any more. `HeldSince` is removed, and with it one read of the log.
- **Cost:** her own email that came after a wrong one stays held until it is confirmed, as in 0.5.0.
- **Test:** in `RevertRetriesTest`, the two `aGiftStaysHeldThough…` and `theRevertOfACookieRetriesNoStrangersCard`.
