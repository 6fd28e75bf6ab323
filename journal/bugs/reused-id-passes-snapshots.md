# A reused node ID got in after unmarked snapshots, and ran their shards twice

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when three nodes were decommissioned, the others' volumes were snapshotted, and the three IDs joined again. The snapshots came back unmarked and took writes, and then the three started with their data. 45 of 1,056 acknowledged links were lost, with a clean `status`. Under new IDs the three exited.
- **Cause:** the [screen for forgotten nodes](leftover-replicas.md) took a decommissioned ID for a known node, while the wait for known nodes left it out.
- **Fix:** a node's handshake gives the version of the directory that has it as a member. If that is later than its ID's decommissioning, it is a forgotten node.
- **Cost:** a few bytes in the handshake. Releases before 0.4.0 did not record that version, so after a power loss an old copy of a disk that they decommissioned is told to start empty.
- **Test:** `LostHistoryTest.soIsOneWhoseIdTheyHaveAsDecommissionedThoughNotItsFormerDisk`.
