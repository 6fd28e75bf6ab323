# A loss in the control group revived keys, and took tenants and shards away

**Found by** a model checking known issues. Nodes that had saved a revocation took the key again, and a tenant whose shard was
sound vanished. A tenant on a shard that the directory had lost got 503 for good (control-loss-strands-tenant).

**Cause.** The reopened directory replaced the newer copies, and nothing asked them what they knew. Reports from the leader of an
unknown shard were ignored.

**Fix.** A node whose copy is replaced keeps the revocations, nodes, whereabouts and tenants that the new one lacks, on disk, and
sends them with its heartbeats until the directory has them. A tenant is recalled only by its home's leader, so that a tenant
whose home went back too never meets its own lost slices. Requests wait up to 2.5 seconds after a loss for all that. An unknown
shard that has a leader is listed again. Keys made in the lost part stay lost, since whoever knew of their revocation may be gone.

A node at first dropped a revocation if the restored directory lacked the key, so a second restore, of a later backup, revived it. The
directory now records revocations of keys that it does not know.

**Still open, with no fix possible:** when every node is restored, no byte anywhere differs from a cluster in which the key was never revoked, so
nothing can tell, and in that cluster the key must work. Peers, clients and clocks hold no trace either, and the credentials are read-only.
Refusing every older key would stop all clients after each restore. The reopening logs a warning, and
`accept-loss` and `mark-restored` say to revoke again.

**Cost.** The directory keeps 100,000 revoked hashes, at 32 bytes each, where it kept 1,024.

**Test.** `ControlLossTest`. Its `aRevocationSurvivesARestoreOfEveryNode` is expected to fail.

**Settled in 0.5.0:** a restored cluster applies its archive's revocations before any key works. Without an archive all keys are suspended until `keys resume`. `RestoredKeysTest` replaces `ControlLossTest`. See [the census](../census.md).
