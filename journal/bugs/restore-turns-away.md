# After a restore, a sound node was told to empty its directory

**Found by** a model testing the latest fixes on real processes. No release had it: it came with the handshake's check for
[nodes that unmarked snapshots predate](leftover-replicas.md).

**How it showed.** Three nodes were restored from a file backup that predated three others, which had the only copies of two shards. One of
those, whose handshake fell just after the control group reopened, exited and said to start it on an empty directory. It took 2 of 4 runs that
aimed at that moment.

**Cause.** The check takes a later loss in the same generation for unmarked snapshots. A reopening put the loss in the directory at once, but
the control group's new generation only when its leader next reported. For a moment, perhaps tens of milliseconds, copies had the one without the other.
So it was after `accept-loss`. Heartbeats from such a copy also gave the old generation, which is what stops a leftover leader from leaping past it.

**Fix.** The reopening records both, so no copy has only the loss. A directory that has no generation for the control group yet turns nobody
away. No format changed.

**Tests.** `LostHistoryTest.afterAMarkedRestoreItComesInAtAnyMoment` and `soItDoesAfterTheLossOfTheControlGroupIsAccepted`, which ask at every
step of the simulation. The first replaces one that asked only after 20 seconds.
