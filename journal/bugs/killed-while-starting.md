# Two kills during start-up counted as a reboot

**Found by** a model testing disks. With one node away, another was killed twice just as its new segment appeared. Every shard then waited
for the third node.

**Cause.** The note allowed one frame beyond it, and each such start added one.

**Fix.** Any number of later segments may follow, if each holds only its first frame. A run elsewhere cannot hide among them, since its
first frame records that it had no proof.

**Test.** `DiskEvidenceTest.killsWhileStartingAreNoReboot`.
