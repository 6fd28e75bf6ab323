# A retry reached the next tenant of that name

- **Found by** a model testing keys, quotas and the console, and one testing clients.
- **It showed** when a name was reused between two attempts. One `tenant delete` deleted both tenants, `tenant policy` gave the second an expiry, and `import` filled it.
- **Cause:** no client sent `tenant_id`, and each attempt had a fresh `sent_at`.
- **Fix:** Java's deletion reads the ID first, and without one makes no second attempt after a doubtful first. `tenant policy`, `import` and `revert` use `Tenant.pinned`. It costs one read. Python and the other commands are still open.
- **Test:** `RemadeNameTest`. It was not run without the fix.
