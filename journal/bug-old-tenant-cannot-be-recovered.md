# A tenant that has outgrown its log can only be emptied

- **Found by** the developers, who listed it among the limits.
- **It showed** as a refusal from `tenant recover` for a tenant that was set aside after its first events had expired.
- **Cause:** recovery replays the log from its start, and a shard keeps a million events.
- **Open, with no fix tried:** it takes a copy of the tenant at one position. [Tenants set aside](tenants-set-aside.md) says why partial replays were turned down.
- **Test:** `RecoveryGapsTest.aTenantThatHasOutgrownItsLogCanBeRecovered`, expected to fail.
