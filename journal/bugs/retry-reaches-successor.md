# A retry reached the next tenant of that name

- **Found by** a model testing keys, quotas and the console, and one testing clients.
- **It showed** when a name was reused between two attempts. One `tenant delete` deleted both tenants, `tenant policy` gave the second an expiry, and `import` filled it.
- **Cause:** no client sent `tenant_id`, and each attempt had a fresh `sent_at`.
- **Fix:** both clients read the ID before a deletion, policy, quota or new key. Without one, a deletion makes no second attempt after a doubtful first. The commands that send an event, `tenant policy`, `import` and `revert` use `Tenant.pinned`, and Python's `erase`, `unlink` and `call` wait for the ID likewise. The first fix covered only Java's deletion and three commands.
- **Then** a deletion whose own first attempt had worked was told that "nothing was done". The 410 now speaks only of its attempt.
- **Left alone,** by reading the code: a restore replaces no tenant, `recover` refuses one that is not set aside, and a revocation names its key.
- **Cost:** one read for each such call. For a stalled tenant that delays a deletion, quota or key by 7 seconds.
- **Rejected:** insisting on the ID for every call, since a stalled tenant must stay manageable. Not repeating a call without an ID would fail a creation whenever a cluster is starting.
- **That left** those calls when the ID cannot be read, and batches of events. A read for each batch would cost too much, `/v1/events` takes no IDs, and a pinned Kafka source would go on into the successor at its next start.
- **Later:** [numbered deletions](../retries-and-names.md) closed those, and replaced the read from level 3 on.
- **Tests:** `RemadeNameTest`, `RemadeNameCommandsTest` and `test_remade_name.py`. The cases of the second fix fail without it.
