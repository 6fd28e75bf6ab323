# A disk that went back together with its note lost acknowledged writes

**Found by** a model testing the known issues. A node moved to another directory, acknowledged writes there while a second node was down, and
was started on the directory that it had left behind. It and the lagging node served without the writes. So did a node whose files and note
were put back together, as by a snapshot of a virtual machine.

**Cause.** A log was proven by its own note alone, though the lagging node had met the newer disk.

**Fix.** Each start is a numbered run, and each message names its run and the one that it continues. Nodes save the newest run of each peer.
A run that does not follow from that one is asked to account for it, and its messages are dropped meanwhile. A disk that has never seen the
run becomes old at once. Numbers follow the clock, so that a peer that was long away does not condemn a disk that has since been replaced and
has caught up. Remembering only incarnations was rejected, since they have no order and do not change at a restart.

**Cost.** 16 bytes in each replication message, and a round trip when a peer has missed a run.

**Still open.** If the snapshot of disk and memory was taken after the lagging node last heard from that machine, the two are in exactly the
state that they would be in had no write been acknowledged since. They must serve in that case, so no rule can make them wait in this one.

**Tests.** `DiskEvidenceTest.aDiskThatGoesBackWithItsNoteIsCaughtByAPeerThatKnewALaterRun`, and for what is open
`soIsOneWhoseSnapshotWasTakenAfterThatPeerHadStopped`, which is expected to fail.
