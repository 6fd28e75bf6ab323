# Writes got "add nodes" for up to two seconds after added nodes had made room

- **Found by** a rerun of the case for [middling tenants](middling-tenants-never-part.md): with no node over 62% full, a write got 429.
  It showed in 3 of 13 runs that watched closely, when a full node was relieved of whole replicas. Tenants that move
  free their memory range by range.
- **Cause.** A full node reports to the leaders of the shards that it has, four times a second. On a shard that it had left, its last report
  stood for two seconds. On those that it kept, the report stood until the next.
- **Fix.** A leader counts only the reports of its shard's members, and a node that is short reports at once when it drops a replica.
- **Cost.** One more survey for each replica that a full node drops. Room that a tenant's move or deletion frees is still
  noticed up to a quarter of a second late.
- **Test.** `ShortageEndsTest.aShardTakesLinksAsSoonAsItsFullNodesHaveLeftItOrShedOtherShards` fails without either half.
