# A request could enter the log twice after four restarts of its node

- **Found by** a model reading the guarantees. It never showed on real processes.
- **Cause:** a home keeps the receipts of a node's last four lives. A copy of a call expires after 6.5 seconds, so it takes four starts within that time, each with a write to the tenant.
- **Fix:** starts take turns in four series of 2 seconds each, and only lives of one series push each other out. It now takes four such starts within 2 seconds. No rule of the log changes.
- **Not built:** forgetting lives by their age, which needs a time in every entry.
- **Left:** the limit of 4,096 lives in all drops the one that wrote longest ago. That matters only if more loops than that write to one tenant within 6.5 seconds.
- **Cost:** a home keeps up to 16 ended lives of each loop, in place of 4.
- **Test:** `RestartedGatewayTest`.
