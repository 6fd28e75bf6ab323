# Replication did not say that disks may have gone back

This is replication's part of `k1-snapshots-reuse-ids` and `k21-clock-at-reopening`.

**Found by** a model testing the known issues. After three unmarked snapshots, and after two restores that followed one under a fast clock,
positions and profile IDs went to other people.

**Causes.** Snapshots look like a power loss, of which the state machine was told nothing. And a reopening whose clock was behind the last
one took a fixed step, the same at each restore.

**Fix.** A replica whose roll call finds most voters without proof skips 16 terms. Any later leader finds that gap before its term, whatever
restarts come between, and its first entry carries a `Doubt`, which every replica's state machine gets. Terms were chosen over a flag because
they are already durable and travel with votes. A reopening goes by the cluster's agreed time. If that is behind the last reopening, it goes
past it by an amount that still follows the clock, modulo 18 hours. A clock that was never set is replaced by chance.

A drill then found that a second reopening within a second of the first also went hours ahead, and so outranked a later restore when a node
returned with it. A reopening now waits for a clock that is under a minute behind.

**Cost.** Positions leap after a power loss of two nodes of a shard.

**Not covered.** Entries that were logged before the doubt keep their positions, since they may have been acknowledged. If the lost part had
replaced them, after a change of leader, those few positions are used twice.

**Test.** `DoubtTest`.
