# A disk that went back together with its note lost acknowledged writes

**Found by** a model testing the known issues. A node moved to another directory, acknowledged writes there while a second node was down, and
was started on the directory that it had left behind. It and the lagging node served without the writes. So did a node whose files and note
were put back together, as by a snapshot of a virtual machine.

**Cause.** A log was proven by its own note alone, though the lagging node had met the newer disk.

**Fix.** Each start is a numbered run, and each message names its run and the one that it continues. Nodes save the newest run of each peer.
A run that does not follow from that one is asked to account for it, and its messages are dropped meanwhile. A disk that has never seen the
run becomes old at once. Numbers follow the clock, so that a peer that was long away does not condemn a disk that has since been replaced and
has caught up. Remembering only incarnations was rejected, since they have no order and do not change at a restart.

A snapshot of a running machine is of the run that its peers know, so that fix missed it however old it was. A run therefore also has
a progress, which rises at most every 5 seconds, and only with commits: a machine that has gone back cannot catch up by waiting.

**Cost.** About 18 bytes in each replication message, a round trip when a peer has missed a run, and under writes a record every 5 seconds
for the node and for each peer.

**Still open** if the snapshot was taken after the lagging node last heard of any progress on that machine. The two are then in exactly the
state that they would be in had no write been acknowledged since, and they must serve in that case.

Clocks cannot settle it. A hypervisor that moves the guest's clocks on makes a restore look like a pause, which must be survived. One that
does not makes it look like a pause of the whole machine. A step of the wall clock comes from NTP, after the node has served, and
would also stop a shard with one node down whenever a clock is set.

**Tests.** `DiskEvidenceTest.aDiskThatGoesBackWithItsNoteIsCaughtByAPeerThatKnewALaterRun`,
`soIsOneWhoseSnapshotWasTakenEarlierInTheRunThatThePeerKnew`, and for what is open
`soIsOneWhoseSnapshotWasTakenAfterThatPeerHadStopped`, which is expected to fail.

**Settled in 0.5.0** by [one identity, one history](../one-identity.md). What is left is in the fault model, since no fix is possible: the node and all its running peers are in exactly the state that a pause would have left, and a pause must be survived. The test now shows that the remedy, a reboot, works.
