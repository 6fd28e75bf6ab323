# The Kafka source skipped records after its options changed

- **Found by** models testing the connectors.
- **It showed** in three ways. After a wrong `--tenant-from` was corrected, 264,512 of 300,000 records were neither saved nor dead letters. A corrected `--tenant` saved none of 20,000.
  A handover to a restored copy in the same group skipped 76,663 of 200,000.
- **Cause:** bookmarks say "all before this offset is finished, except for these tenants", by the names that the options of their time gave. Under other options no record had those names.
- **Fix:** bookmarks end with a digest of how tenants are found: the option, and any interceptors. A source ignores those with another digest or none, and goes on from the committed offset, which passes only finished records.
  The digest comes last, where 0.6.0 does not read, so both releases can share a group.
- **Not chosen:** deleting bookmarks. After each rebalance, all tenants would wait while the backlog of the slowest one is read again.
- **Cost:** one such rereading at the upgrade, if a tenant is behind then.
- **Tests:** `SharedTopicTest.aSourceThatFindsTenantsInAnotherWayPassesOverNoRecord`, `bookmarksOfRelease060AreNotBelieved`.
