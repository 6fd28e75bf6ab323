# The archive

## The problem

Up to 0.4.0 a backup was a copy of every stopped node's directory. It needed an outage, was as old as the last one, and brought revoked keys back. A spread tenant whose
shards had gone back to different moments had no exact source at all once its log had expired. Salvage tried to make one up, and most of that release's lost data lay there.

This file covers the store, the layout, the register of names and keys, and what drives snapshots and pruning.

## The store

Four calls are enough: create if absent, get, list one folder, and delete. An object is one array of at most 64 MiB, so there are no streams, ranges or multipart uploads, and a
simulated store is a sorted map with faults. The checksum covers the name too, so an object in another's place is noticed.

- A directory creates by a hard link from a synced draft. A rename would replace an existing file.
- S3 goes through the AWS SDK's blocking client over the JDK's HTTP client, on 16 threads for each store. The SDK's asynchronous client would bring a second Netty.
- The SDK's default chain ends at the instance's metadata address. A node asks it only when told to, so that a missing variable gives an error at once.

An unmounted share looks like an empty directory. A node would fill its own disk and report all as archived. So `backup set` has every node read a claim, and every write reads
it first. That doubles the calls of a write, which is one every 5 seconds for a shard.

## Whose folder it is

The plan put objects under the cluster's ID. That ID is a set of founders' marks which a node may know only in part, and it stays the same across `backup off`. So `backup set`
draws a number of its own, and a restore clears it. Its high half counts the folders, which orders them without a clock.

"The latest folder wins" is wrong for a drill that runs `backup set` on production's URL: a later restore would silently give the drill's data. A leader that sees a later folder
therefore notes that in its own, and a restore then asks which is meant. The note can be 10 seconds late.

## The register

Each change rewrites the whole register, and deletes the older ones. Deltas were the alternative. They need a chain, a compaction and a rule for a missing link, and the whole is
small: about 20 bytes a tenant and 50 a key. A rest that grows with its size makes a stream of changes share writes. Older registers go so that no reader can fall back on one that
lacks a revocation. There are two copies, since one flipped bit would otherwise stop every restore. Deletions and horizons can be further lists in it, by lineage.

Two departures from the plan:

- **Revocations count across the whole archive, not only for descendants.** Restore one cold backup, revoke a key there, lose that cluster, and restore the same backup again. The two
  are siblings, so by lineage the leaked key would work. A key is one secret wherever it lies, and one that is revoked in error is easily replaced.
  That proved wrong for drills, which [no longer count](bugs/drill-harms-production.md).
- **A cluster that leaves an archive marks it.** Copies of its directories still name that archive, and would have trusted it to know of all revocations. They now suspend the keys.
  If the archive is down at that moment no mark can be made, and the manual says so.

## Who drives it

The control leader does, and keeps nothing durable. A snapshot's name has its time, position and release, so one listing for each tenant rebuilds the schedule. Leaving it to each
home would have spread the pace, the status and the pruning over nodes that change with every move. Records go from the shards straight to the store.

Idle tenants get a daily snapshot too. Skipping them saves storage, but their old snapshot would then hold back every shard's log, and could rot unseen.

The first plan for pruning logs read each object and compared its positions with the snapshots. That needs no clock, but pulls the whole cluster's traffic through one node.
Objects now go by the time in their names, with the same hour of margin by which a restore picks them. A snapshot is read back before it replaces older ones.

## Measured

Three nodes, and SeaweedFS 4.18 where named, shared three cores of one machine. There were 3,000 whole tenants of 40 identifiers. Each figure is from one run.

| | Directory | S3 |
|---|---|---|
| From `backup set` until every tenant can be restored | 4.3 s | 15.7 s |
| `backup verify` | 0.7 s | 8.5 s, after 200,000 more events |
| Cores used by the idle cluster, without and with the archive | 0.07, 0.09 | |

With one client sending 100 batches a second, the S3 server was frozen for 80 seconds. Every write succeeded. The p99 went from 20.6 to 21.3 ms, and the slowest of 8,668 took 338 ms,
against 38 ms of 2,052 before; the cause of that one was not looked for. `backup_behind` came after 25 seconds and `archive_unreachable` after 51. The archive had caught up a second after the thaw.

`DestroyedClusterTest` kills all nodes under load. Its first runs lacked between 0.5 and 4.8 seconds of each tenant.

## What the tests found

`BackupWindowTest` mixes writes, kills, moves, a failing store and hours of time, and then restores every moment of the window. In 150 seeds:

- Pruning deleted two log objects at once. If the earlier delete failed, the hole looked like damage. A shard's log is now pruned strictly in order.
- A home that had moved could archive before its former shard did, and `backup verify` called that a gap. It now judges a running cluster by what the shards say is archived.

A tenant whose creation was cut short has a name and no home. Its snapshot failed for ever, and raised the alert. It is now passed over until it has a home.
