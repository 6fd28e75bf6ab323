# Snapshots that were older than a shard raised no doubt

**Found by** a model testing [the leap after a power loss](k1-doubt.md). Two unmarked snapshots from before a shard existed founded it
again, empty, beside a lagging third replica. Nothing leapt, and one person's profile ID went to another.

**Cause.** A founder with nothing in its log was not counted among the doubtful, so that a new shard would not leap on its founders' first
answers.

**Fix.** Every voter without proof counts once the shard is known to have had a leader, from any log or from the directory. A doubt holds only
if all members repeat it half a second later, by when a real founder has been admitted.

**Tests.** `DoubtTest.soAreSnapshotsFromBeforeTheGroupWasFounded` and `aFounderWhoseNewsOfTheOthersIsLateRaisesNoDoubt`.
