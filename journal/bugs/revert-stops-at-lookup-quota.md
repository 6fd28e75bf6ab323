# A revert never ended under a lookup quota

- **Found by** a model testing keys, quotas and the console.
- **It showed** with 50 lookups a second: all 400 guests stayed merged.
- **Cause:** it retried a batch that was larger than the whole quota.
- **Fix:** the client no longer retries such a request, and the revert halves it.
- **Test:** `RevertedTenantTest`. It was not run without the fix.
