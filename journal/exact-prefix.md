# A tenant comes back as an exact prefix of its log, or not at all

## The problem

When a spread tenant's shards went back to different moments after its log had expired, 0.4.0 offered a salvage, which made a new log from all of them.
It had eleven open bugs, most of them a wrong merge or a lost link, and three of the last fixes had been undone because they brought others.
No rule can stitch two moments together, since a merge deletes on one shard what it writes on another. So salvage is deleted, with the outcomes that every log record kept for it,
and the archive supplies a prefix in its place. The statements that salvages logged still replay.

Only the design that is described here was built. The others were judged by reasoning, and have no numbers.

## The digest

Each record adds its first position, the gap in the profile IDs before it and a CRC-32C of its bytes to a 64-bit chain. That is one checksum and a few multiplications for a batch,
and 18 bytes for each record of the log and the changes. It was not timed alone. It guards against accidents, not forgers.

| Question | Chosen | Rejected |
|---|---|---|
| Where does it begin? | At the entry that starts the fourth edition | At the new release's first start. Replicas load checkpoints of 0.4.0 from different places in the log, and would disagree for ever |
| What does it cover? | Also the gap in the IDs | Only the events. A client's retry at a new leader has the same bytes and position as the dead leader's copy, but another profile ID |
| For each event or each batch? | Each batch. A part that is cut from one keeps its digest | Each event, which is work on the write path for every repeat |
| Does a replay compute it? | No, it takes over the record's | Computing it would tie a replay to the source's batches, and an epoch must be free to cut one in two |
| How is a cursor of `changes` checked? | By the digest of the last batch that changed a profile. Each record of changes has the one before it, so the page's first record decides | By the log's record at that position. Changes often outlive the log, and it would cost a second read |

The last choice is why a cursor of `log` is not one of `changes`.

## The archived log

A shard's leader writes one object every 5 seconds, and then commits how far each tenant has got. Ten seconds would leave too little of the promised 15 for an election and an upload.
The marks are by tenant, since tenants take turns differently on each replica, so a shard's records have no order that all share.

The log is held by not dropping its oldest block, up to 256 MiB and while 2 GiB of disk are free. Sparing only the unarchived records would have been fairer, but an archive that is down is down for all.

**The reader** fetches each object once and sorts it by tenant into the scratch file. An index in each object, with ranged reads, would take a request for every tenant and object: 17 million for a day of 1,000 tenants on one shard.
It then walks backwards from the highest position. Walking forwards cannot choose at a fork, since the abandoned branch is often the longer one until the other leaps.

Wrong guesses:

- **That a moved home could archive at once.** Its object could be up to 5 seconds ahead of the former home's last one, and a cluster that was destroyed just then had a gap. It now asks the former home, and waits for up to 5 seconds.
  Letting the reader forgive a recent gap was rejected: after a long outage and an idle spell, a large gap looks just as recent.
- **That only unused pieces can be rivals.** The piece in which a fork begins is on the path too, and `RunSearchTest` showed that its end went unexamined.
- **That the highest position is the longest history.** A cluster and a copy of it share a lineage, so the archive can hold a sibling's later writes. A recovery now checks that the archived history leads through the home's last record, and otherwise needs `--yes`.
- **That a cluster knows its folder.** A restored one has none until `backup set`, which is just when it needs to recover tenants.

A home that has gone back and is set aside archives nothing. Its uncertain entries lie past a leap, and would hide the longer history.

## Replay

A stand-in has no sequencer. Its home's leader spreads it and runs the records in epochs that do not overlap, which are cut at each policy, leap and gap in the IDs.
On three shared cores, 1.5 million links took 6.8 seconds whole and 12.6 on four shards, with the snapshot and the command's start. Importing them had taken 9.9 and 23.3, on a busy machine. So overlapping epochs were not built.

**Departure from the plan:** entries of the first three editions are replayed on one shard, and the stand-in spreads at the upgrade. Today's planner has never run those rules, and such a log is at most what the shards kept.
A large spread tenant with such a log is copied instead, if its records agree.

A replay gives the same IDs, versions, log, changes and digests. The order in which a profile lists its members can differ after a giant is split, as it does between a whole and a spread tenant.

## Recovery

0.4.0 kept all progress in the stand-in, so that any node could carry on. Each way then had to recognise what an interrupted one of another kind had left, and a snapshot would have made that four ways.
A recovery is now one job on the control group's leader, and begins again with a new stand-in if that changes. It surveys once without changing anything, and again after it has stopped the tenant on every shard.
Stopping the successor too lets it read a home in mid-move where it lies.

It asks the archive only if the shards lack something, so a failing entry can be recovered from while the archive is down.

## Tests that went or changed

| Test | Why | The same harm is covered by |
|---|---|---|
| `SalvageTest`, `RandomSalvageTest`, `HalfRestoredSalvageTest`, `ReinstatedSalvageTest`, and the six `Salvaged…Test` | They went with salvage, as did their cases among the known issues | `ArchiveRecoveryTest`: the tenant equals what it was, or is refused. `SavedRecoveryTest` opens a salvaged one |
| `SalvageCommandTest`, `RecoverCallTest` | The option is gone | `RecoverCommandTest` |
| `GrownClusterLossTest.aTenantWhoseHomeHasNoCopyIsSalvagedFromItsSlices` | It now discards, and still checks that no position comes again | `ArchiveRecoveryTest`, for the records |
| `OverwrittenWriteTest.norAPosition` | A bare position [cannot be mended](bugs/lost-tail-reuses-ids.md) | The same case, with digests |
| `AcceptedLossTest.aSpreadTenantWhoseShardsDisagree…` | A home that went back now needs `--yes` | Itself, and it also checks that the old records stay |
| `MemorySharesTest.aTenantThatFitsItsNodesCanBeRecovered` | It has an archive and frees first | Itself, and it also checks the counts and the memory |
| `AccessTest` | A key that is let in may get 409, as from `remains` for a tenant that serves | Itself: 401 and 403 are demanded as before |
| `RestoredRecoveryTest` | Restores are marked, and no tenant takes a name back by itself. Seven cases of that contest went | Its main case, for every stage and set of nodes: no part of a replay serves, and what the disks hold can be had under some name |
