# The census

## The problem

After a loss, the shards of one tenant may be at different moments, and the directory at yet another. 0.4.0 let each shard resume at once and
repaired what it met later. Name contests, rivals, predecessors, former tenants, agreement checks, leftovers and a recall of lost directory changes
each handled one order of events, and none saw all shards. The gaps between them were open bugs: a `PUT` [hid a lost tenant](bugs/put-shadows-lost-tenant.md),
a [half-made recovery served](bugs/restore-across-old-recovery.md), and a [revoked key came back](bugs/k6-revoked-key-returns.md).
`accept-loss` also took its generation from the clock, so a slow clock could rank a lost history above the accepted one.

## The decision

Stop first, look at everything once, and decide in one place. The `package-info.java` of `cluster.census` has the rules.

| Question | Chosen | Rejected, by argument and not by trial |
|---|---|---|
| Who decides a loss | One control entry, a compare-and-set on the shard's generation, after the survivors' pledges | The heir alone, by its clock. Two heirs could both go on |
| What stops a reopened shard | A mark in its own replicated state, set by the reopening itself | A mark in the directory alone: a node with an old copy would serve meanwhile. A command in each tenant's log: it would change the logs that are being judged |
| Whom the census asks | Every shard | Only those that the directory names. The directory lags moves, and after a restore it is itself in doubt |
| Answers from different moments | Nothing is set aside or cleared until two rounds agree | Stopping every shard for one that was lost |
| An earlier home on a shard that went back | Cleared, by a command that applies only if nothing has changed since the report | Setting the tenant aside, as first planned. It has lost nothing, and every loss soon after a move would stop it |
| Keys after a restore with no archive | Suspended until `keys resume` | Deleting all keys, which makes every client need a new one |

A closed shard asks for a census until one opens it, so a new control leader needs no memory of the last one's progress.

## What it costs

- An unrelated stalled shard, or an archive that does not answer, holds up the census. `status` then lists `census_waiting` with the cause.
- An heir that dies between the control entry and its checkpoint needs a second `accept-loss`.
- A barred replica never votes or leads. If every later copy is lost too, another `accept-loss` may still choose it, since it beats an empty shard.
- Snapshots that nobody marks get no census by themselves. A slice that refuses a write set asks for one, but two homes of one tenant may go unseen.
- A node that is cut off still takes a revoked key. `revoke` now names it, even if it was retired meanwhile. Retirements before 0.5.0 count as confirmed.

On six real nodes on three shared cores, with no load, `accept-loss` reopened three shards and printed their census in 3.2 seconds. It has not been timed on a large cluster.

## What the drills found

| Fault | Cause | Fix |
|---|---|---|
| A tenant served records of two histories | A restore gives all shards one era. An earlier home leapt its own slice to the very epoch that the true home had leapt to, so the epochs matched. I had assumed that equal epochs mean equal histories | A slice on a shard that has another home in office never agrees. An era for each shard, or versions on leaps, would have changed stored formats for this one case |
| `tenant recover` after a restore ignored the archive | It looked under the new cluster ID only | It reads the ancestors' too |

Three failures were wrong guesses in the drills themselves. Nodes left out of a restore may serve the old cluster. The model cannot know a time that a
gateway supplies. A barred replica's records prove nothing about freeing.

## Old data

Entries of the deleted mechanisms still replay, by `OldSuccessions`. It stays in `catalog`, since `Catalog` calls it and a package of its own would make a cycle.
The list of lost changes in a 0.4.0 directory file is read and dropped: the census finds the same tenants from their records.

## Tests that went or changed

| Deleted | Why | The same harm is now covered by |
|---|---|---|
| `LateSuccessorTest` | There are no name contests | `RestoredRecoveryTest`, `RestoredNamesTest`, drills |
| `OldRecoveryRestoredTest` | It restored without a token | `RestoredNamesTest` |
| `ControlLossTest` | `accept-loss` no longer reopens the control group | `RestoredKeysTest`, `RestoredNamesTest`, `RestoreTest` |
| `MoveOfAnEarlierTermTest` | Its question about leftovers is never asked | `LostShardTest`, drills with moves |
| `AcceptedLossTest.aTenantWithASliceOnAShardThatIsGoneIsSetAside` | It has moved | `LostShardTest` |
| Five cases of `GrownClusterLossTest`, on late homes, rivals and a shard left with one copy | A late node is now of another cluster | `RestoreTest`, and the drill that leaves newer nodes out |

| Changed | How |
|---|---|
| `LossFixture` | Losing two of three nodes, and restoring all, use a token |
| `aNodeThatOutlivesALossDropsTheLostSpelling` | Moved to `LostShardTest`, where the control group survives |
| The test of slices that a loss has orphaned | They are set aside and recovered, where they were freed |
| `CatalogTest` | Its cases of recalled changes only replay old entries |
| `RevocationTest`, `RetiredGatewayTest` | The two expected failures pass, and the retired node must be named |
| The control module's `LeftoversTest` | The control group first moves off the nodes that are lost |
| `BareCluster`, the replication module's `TestCluster` | They end censuses and grant generations, as the control group would |
| `LeaderWatch` | It no longer excuses two leaders after a loss |
| `SimulationTest` | It runs one drill for each step, where it ran 16 at random |
