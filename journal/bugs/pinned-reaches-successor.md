# `pinned()` reached the next tenant of the name

- **Found by** a model testing the clients.
- **It showed** in lookups, which answered from the successor, and with a key that may only write, for which `pinned()` did nothing.
- **Cause:** shared lookups name no tenant ID, and such a key cannot read one.
- **Fix:** a pinned lookup is a request of its own with `tenant_id`. Without the right to read, the tenant is pinned by `last_deletion`.
- **Cost:** pinned lookups share no requests, and at most 64 run at once.
- **Tests:** `PinnedTenantTest`.
