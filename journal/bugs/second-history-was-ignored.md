# Evidence of a second history was ignored

- **Found by** models testing rolled-back disks in 0.5.1, as two tests that were expected to fail.
- **It showed** after unmarked snapshots of several disks. Tenants and revoked keys served until the archive had answered. And when newer nodes came back, the handshake refused them, but both sides went on serving
  one tenant.
- **Cause:** the comparisons with the archive ran beside the service, and the fork screen only kept two histories apart.

## After a doubt

From level 3, a doubt marks the catalog or the shard, if it has an archive. Keys wait for `ForgottenCatalog`, and a shard for `ForgottenLog`. Both marks are replicated, so no restart ends them. `vouch` does, if it
names most of the group's nodes: a word for the leader alone would be true even if it had lagged while the other two went back.

| Option | Outcome |
|---|---|
| Close the shard and take a census | [It failed before](snapshots-ignore-archive.md), since a census needs every shard |
| A shard waits for the control group's comparison | One missing node can stall the control group after a power loss, and shards whose own nodes are back must serve |
| A shard compares only its log | It would serve a deleted tenant, or miss a later archive, until the control group has looked |
| **A shard lists the registers too, and needs the control group only if one is later than its node's catalog** | Chosen |

- **A first version** still served a tenant whose home had moved since the snapshots. Its old shard had all of its own log, its new shard had no home to judge, and a move saved no register. A move now does. The census that
  follows compares every home that is still in doubt with what any shard had forgotten at its doubt. Comparing all homes would take their own later writes for another history.
- **Cost:** each move of a home rewrites the register, at its usual pace. A power loss during an outage of the archive needs `vouch`. Otherwise a shard waits for a few listings and reads.
- **The first version** waited for the count of the shard's log objects. A busy shard has 120,000 in a week, which S3 lists in 120 pages, one after another. The shard now lists the last 5 minutes, and four times as much until
  it meets the last object that it remembers. The count follows as before, and finds any object that a wrong clock has dated earlier. Doubling took 11 rounds after two days without power, and outlasted a
  call. Nothing was timed on S3.

## At a fork

Both ends of a handshake that shows a fork tell their control group, which holds all tenants and keys. The hold ends when that node joins on an empty disk, with a marked restore, or with `vouch`.

The first plan was that only the side which has skipped the other's version holds. That is the rolled-back side only while the lost history had no elections. Each election leaps as far as a doubt does, so after a few
the lost history is ahead, and only its nodes can tell. That plan would then have stopped the sound side, and left the other serving. The refused end now learns the objection's kind, which the transport already sent.

Holding both sides always was too much. `RestoreBesideTest` has three dead founders return on old snapshots beside a cluster that has long replaced them, and demands that this cluster goes on. It stopped. A control
group can only have lost history through a doubt or a restore, so a side that has had neither now goes on.

- **Cost:** an unmarked clone that reaches production stops it if that has ever lost power or been restored, until the clone is stopped and the operator vouches. To spare those too, the handshake would have to say at
  which version each side last had a doubt. That was not built.
- **Tests:** `UnmarkedSnapshotsTest.itServesNothingUntilTheArchiveHasAnswered`, `AwaitedArchiveTest`, and `UnarchivedRollbackTest.aSecondHomeIsNoticed`, with and without elections.
