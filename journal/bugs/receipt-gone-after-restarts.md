# A request could enter the log twice after four restarts of its node

- **Found by** a model reading the guarantees. It never showed on real processes.
- **Cause:** a home keeps the receipts of a node's last four lives. A copy of a call expires after 6.5 seconds, so it takes four starts within that time, each with a write to the tenant.
- **Fix:** starts take turns in four series of 2 seconds each, and only lives of one series push each other out. It now takes four such starts within 2 seconds. No rule of the log changes.
- **That left** four starts in 2 seconds, and the limit of 4,096 lives in all. Forgetting lives by their age seemed to need a time in every entry.
- **Second fix:** request numbers need only rise, so from level 2 their upper bits are the cluster's second. Neither limit then drops a life whose last number is within a minute of the newcomer's. No format
  changes, and the small numbers of old logs replay as before.
- **Left:** the old limits hold for a life whose date is a minute off, as while its node agrees with no other clock.
- **Cost:** a home keeps up to 16 ended lives of each loop in place of 4, and all of the last minute. A request ID grows by about 6 bytes.
- **Test:** `RestartedGatewayTest`.
