# With one machine dead, a reboot of a second stops the shard

- **Found by** the developers, who listed it among the limits.
- **It showed** as a group without a leader, though two of its three nodes ran on sound disks.
- **Cause:** a rebooted disk cannot be told from a restored snapshot, so it waits for the third node or for `vouch`.
- **Left open:** serving here would lose acknowledged writes in `DiskRuleTest.aSnapshotOfACleanlyStoppedNodeIsNotBelieved`, where the nodes see the same. B's disk, B's empty memory and C's answers are the same in both cases, and only A knows which it is. A record outside the disk and the machine would be a fourth voter. Having every write reach all three would stop the shard whenever one node is away. See [the disk rule](../disk-rule.md).
- **Test:** `SecondFaultTest.aMajorityServesAfterOneOfThemReboots`, expected to fail.
- **Settled** for planned stops and replaced containers by [the parting word](../parting-word.md) and `--note-dir`. A crash still waits, for the reason above, and the fault model says so.
