# Disks that look alike

Each row has two histories in which the nodes that must decide have the same disks, memory and messages, and which need different
results. A, B and C hold one shard, and *x* is an acknowledged write that no archive has. A model that tried to refute the rows added that
condition: an archive [tells the histories apart](bugs/snapshots-ignore-archive.md).

| Case | They must serve | They must wait | Test |
|---|---|---|---|
| Unmarked snapshots | All nodes lose power at *t* | All are snapshotted at *t*, write *x*, and go back | `UnseenRollbackTest.unmarkedSnapshotsOfEveryDiskLoseNothing` |
| Memory goes back | C stops, A dies, B restarts, and C starts | C stops, B's machine is snapshotted, A and B write *x*, A dies, B goes back, and C starts. Or B wrote *x* on a clone on another machine | `norDoesAMachineThatGoesBackWithItsMemory` |
| A false word | The same, but B reboots and is vouched for | The same, but B's disk alone goes back, and is vouched for | `norASnapshotThatIsVouchedFor`, `norASnapshotOfATrustedDisk` |
| False syncs | C lags, and all lose power just before *x* | C lags, and A and B report syncs of *x* that a power loss undoes | `norTwoDisksThatLieAboutTheirSyncs` |
| A witness still runs | A is dead, B parts, C is cut off for a while, and B returns | Meanwhile C was named as gone, A and B wrote *x*, and B returns on a snapshot from the stop | `orOneWhoWasNamedAsGoneAndStillRuns` |

Waiting in the first two would make every power loss, and every restart beside a dead node, need an operator. His word would then be the
third row. A word that expires would narrow the last, but a paused machine's clock stands still.

In these the nodes wait, though a majority is alive and whole:

| Case | It would be right to serve | It would lose *x*, with only one disk gone back | Test |
|---|---|---|---|
| A crash beside a dead node | A is dead, and B loses power | C lags, B is snapshotted, A and B write *x*, A dies, and B goes back | `SecondFaultTest.soItDoesAfterOneOfThemLosesPower` |
| Three stop in turn | A, B and C stop, and A and B start | C is only cut off. A and B write *x*, A dies, and C admits a snapshot of B's stop | `SecondFaultTest.theFirstTwoOfThreeThatStoppedInTurnServe` |

The second goes only with the parting word, and a clean reboot beside a dead node would then wait instead.

A second process with a node's ID that comes while the first is down is, to the peers, that node's replacement on a new machine, which they must let in.
The first, when it returns, is then the old machine, which they must keep out (`NodeIdClaimsTest`).

A bit that flips in a request before any checksum covers it makes the request that another client might have sent. A checksum on calls between
nodes would pass `WrongEntryTest.aBitThatFlipsBeforeTheProposalIsNotSaved`, but only by moving that point: TLS already covers the wire.

## Verdicts of a second model

| Case | Verdict |
|---|---|
| Unmarked snapshots, a false word, false syncs, a crash beside a dead node | They stand. In each, only an absent node or an archive knows of *x* |
| Memory goes back | It stands. C has no record of B's clock from after it stopped, and a note's file times go back with the memory. So does a return to a volume whose clone ran before a reboot |
| A witness still runs, three stop in turn | The histories are alike, but only the parting word makes them so. Without it both cases go, and every clean reboot beside a dead node waits. They are a choice, and not a limit, and 0.6.0 [has no parting word](parting-word.md#removal) |
| A second process | It stands if all peers have met the second. The test's peers met different ones, and could tell each other. That stall ends when one process claims again, and no quicker way was tried |
| A flipped bit | It stands for the bug, as no client sends a checksum. The test's flip comes later, and could be caught |
