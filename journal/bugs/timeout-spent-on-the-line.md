# On a slow line, a writer's decisions timed out on a healthy cluster

- **Found by** a model testing [the expiry of calls](console-late-action.md) on real nodes. No release had it.
- **It showed** at 40 kB/s or a round trip of a second: 7 or 8 of 8 requests of a `MultiTenantWriter` got `retry`, the run took twice as long, and new unlinks came back as `duplicate`.
- **Cause:** the writer's first attempt has a `timeout` of one second, and `sent_at` made that too count from before the upload.
- **Fix:** only the 7 seconds count from `sent_at`.
- **Cost:** none. It stays a cost of the expiry that decisions which are uploaded below the documented 32 KiB/s can fail.
- **Test:** `OperatorCallsTest.aShorterTimeoutStillCountsFromTheCallsArrival`.
