# The cluster's level

## The problem

Every upgrade up to 0.5.0 stopped all nodes. Peers needed equal protocol versions, a node wrote only its newest formats,
and a call with an unknown method was dropped, so that its caller timed out. A release cannot be changed once it is
out. So 0.5.0 must already hold all that the old side of the next upgrade does, although it has only one level.

## The design

One number, the level, fixes formats, messages, rules and parsing, like Kafka's `metadata.version`. A release runs at
its own level and the one before.

| Where the level is kept | What for |
|---|---|
| The catalog, beside each member's range from its heartbeats | It is the decision. `LevelRaised` does nothing unless every member's range has the level |
| Each loop's file `cluster` | A release refuses a directory outside its range before it writes there. So does `mark-restored` |
| The greeting in a handshake, with the range | Both ends refuse a release that cannot run at the higher of their levels, and list `wrong_release` |
| Each shard's log, as `SET_LEVEL`, and the first part of its checkpoint | All replicas switch at the same entry, also those that come later |

A loop takes the highest level that it meets in any of these. A shard's leader logs `SET_LEVEL` before its next
proposal, or after 100 ms if it has none. New shards catch up in the same way. A new cluster begins at the newest level
that all founders support.

`upgrade finalize` checks the catalog, asks every loop, commits the change and spreads it. It refuses while a member is
down, since that one may come back with either release.

## A node that goes back during finalize

A node can confirm, restart with the old release and be let in, all before the level rises. Two rules make that harmless.

1. A loop whose level rises drops its connections to such peers in the same task. So the old release gets nothing from a
   loop that knows the new level.
2. If it still meets `LevelRaised` or `SET_LEVEL`, through a peer that has not applied it or on its own disk, it exits
   there and reads nothing that follows.

Either way the node is down until it is started with the new release. It has lost nothing.

## Options that lost

These were reasoned through, not built.

- **A pledge on every disk before the decision** closes that race for members. But a finalize that fails halfway would
  leave some nodes unable to go back, and a node on an empty disk has pledged nothing. Both rules would still be needed.
- **Raising the level automatically** would end the way back just when the last node begins to show a release's faults.
- **A version for each format** gives combinations that nobody tests.
- **The saved catalog as the directory's only mark.** A node takes an unreadable catalog for damage and fetches it again,
  and a shard can switch before the node's copy does.
- **The range in the transport's hello.** The simulated network runs the peer screen but not the transport, so no seeded
  test would have covered it.

One guess was wrong: that nothing followed the known fields of 0.4.0's file `cluster`. Its saved directories were
refused as being at levels such as 33, so the level is read only from version 2 of that file.

## Adding a level

1. Set `Levels.OF_THIS_RELEASE` to the last release's level and the next one. A release that changes no format, message,
   rule or parsing adds no level.
2. Let readers accept both forms at any time, since a sender may hear of the level first. Until the level rises, write
   exactly what the last release wrote. A new code in an enum, such as a `Method`, `Failure` or `Change`, is a new form.
3. Choose the form by the right level. Only the shard and the catalog have theirs at hand, so pass it where it is needed.

   | What changes | It follows |
   |---|---|
   | A message, or a gateway's parsing and normalisation | `ClusterLevel.current()` |
   | A local file, such as the log's frames or cold history | The same, once `Identity.isSaved()` |
   | A shard's entries or checkpoint | `Shard.level()`. A leader turns away a new form until that has risen |
   | The control group's entries, or the catalog | `Catalog.level()` |
   | A matching rule | A new `Edition`, which a leader logs for a tenant only once `Shard.level()` has risen. New tenants must wait for that too. A rule never reads the level, since a tenant's commands run later than their entry is applied, and a replay from the archive has no `SET_LEVEL` |
   | An archived object | The writer's level, with a new format version, which older releases refuse. A restore must refuse it too while its own cluster is at the older level |

4. Keep what the old side relies on: `Handshake`'s version and proof, the start of `Hello` and `Greeting`, and the bytes
   of `LevelRaised`, `SET_LEVEL` and a checkpoint's `LEVEL` part. Those three stay inside the older format version.
5. Delete the writers and messages of the level that has left the range. Keep all readers of stored data. A new catalog
   or shard still counts as level 1 until its first raise, and serves nothing meanwhile.
6. Save the last release's directory and archive at each of its levels, and name its commit in `PastRelease.LAST`.
7. Run `RollingUpgradeTest`, whose old side is that release's jars. Only that shows that step 2 was followed.

Name what a level adds by a constant of `Feature`.

## Leaving level 1

0.6.0 runs at levels 2 and 3. By the rule above it would refuse every directory from 0.1.0 up to a 0.5.1 that was never
finalized, though each release has promised to open all earlier data. Keeping level 1 instead meant 53 branches
in 41 files, three ranges to test, and three known issues that exist only at that level.

So `Levels.opens` takes a directory at level 1, and the cluster leaves that level before it serves.

| Step | Why so |
|---|---|
| A node whose catalog is at level 1 refuses peers that run at that level, and they refuse it. Its greeting and its file `cluster` still say 1 | An operator who rolls one node by mistake gets a node that says what to do, and can put the old release back |
| The control leader commits `LevelRaised(2)` before it answers a heartbeat or a request | It is one entry, so unequal tails are Raft's ordinary business |
| That entry first lists members of 0.5.0 as supporting level 2 | `LevelRaised` does nothing unless all members do, and old logs must replay so. A dead node would block the upgrade, and nothing can be decommissioned before it. The handshake keeps such a node out until it runs a release that can follow |
| A cold restore raises the catalog as it reopens the control group | At level 1 the catalog does not note its version at the loss, by which the census finds the archive's later keys and quotas |
| A shard answers nothing, and its leader starts no sequencer, until its `SET_LEVEL` is applied | No form of level 2 precedes that entry, and every write after it has a confirmation. New shards go the same way, which costs them 100 ms |

The cost is that tenants do not serve until the control group has had a quorum once.

These lost, and were not built:

- **Raising the directory's level as it opens.** A 0.5.1 peer takes the highest level that it meets. One node that was
  rolled by mistake would have raised the whole cluster, and thrown out its nodes of 0.5.0.
- **Letting each shard raise itself without the control group.** Two such nodes that share a shard would do the same.
- **Rewriting the logs locally.** Replicas with unequal tails would switch at different entries.
- **A new kind of change that raises the level whatever the members say.** 0.5.1 could not replay it, and so could not
  come back at level 2.

`Editions.COMMON` stays at the fourth edition. It is in messages that 0.5.1 reads, and it is the policy under which a
log without one is replayed. The branches that are left for level 1 are the catalog's replay of old entries, and two
local forms of a loop's log, which wait so that a refused node can go back.

## Tests

`ClusterLevelTest` runs on simulated time, with releases that differ only in their range. Its 20 seeds of the race
above ended 10 times at the old level, 4 times with the node kept out, 5 times with its directory refused, and once with
an exit at `LevelRaised`. Three bugs were planted together, and tests aimed at each one failed: no dropped connections,
no exit at a shard's level, and no level in checkpoints.

`RollingUpgradeTest` runs three processes, one with two loops. Its next release is this build with three classes
recompiled, so that shard entries have format version 6 at level 2. A replica that met one too early would stop. Under
the checker the cluster rolls forward, back and forward, and is finalized. The old release is then tried on its own
directory and on an empty one. Java clients with default retries must see no failed call. The checker's own clients make
single attempts, also at stopped nodes, so only their answers are judged.

A restore from an archive that spans the upgrade is exact, and one from log objects of a later format is refused. The same
steps run from real 0.5.1 to this build, with 0.5.1's own checker until the finalize, and this build's throughout.

`StoppedUpgradeTest` starts real nodes at level 1, of 0.5.0 or of 0.5.1, and kills them in turn under load. It then
starts two of the three with this build, so that the longest or a shorter log comes late. `SavedDirectoryTest` and
`SavedArchiveTest` open what the releases wrote. 0.5.1's data at level 1 was made in directories that 0.5.0 had founded.

`RollingUpgradeTest` passed each of its first five runs, which took 3 to 5 minutes on a heavily loaded machine. The race
also passed on 100 seeds, with `-Dseeds=100`.
