# One rule for disks that go back

## The problem

Release 0.2.0 guessed whether a rebooted disk was old, from [marks, witnesses and change times](forgetful-disks.md). It lost
acknowledged writes in three ways that were reproduced:

- Stop all three, snapshot B, run A and B, write x, pause A, restore and reboot B, start C. B and C hold exactly what a
  power loss would have left, so no better evidence can mend this.
- A leader loses its disk just after promoting a learner. Only the learner has x, and its log did not count, since it
  believed itself a learner.
- An emptied voter is admitted as a learner by two voters that lag, and its forgotten acknowledgment then commits x.

The guesses also fired when nothing had happened: a container that changes the owner of its files looked like a restore.

## The choice

A replica with no matching note is unproven, and runs no Raft until every member has answered it and it has synced the best
log. [Design](../docs/design.md#disks-that-roll-back) states it in full. The price is that a dead machine and a reboot
together stop a shard until an operator vouches. We preferred a stop that says why to a loss that nobody sees.

| Instead | Why not |
|---|---|
| Let a running leader vouch | It may have been deposed without knowing. The simulator caught this within 104 seeds |
| Keep "unproven" in memory | The waiting run writes a note, which proves the next. Caught within 127 |
| Vote after two seconds without progress, as 0.2.0 did | The holder of the best log may just have paused. Caught within 657 |
| Run Raft while catching up, and store a floor, as 0.2.0 did | An acknowledgment then counts, and a stored floor can name a log that no longer exists. Copying before Raft starts needs neither |
| Remove a long-silent voter, to shorten the stops | Not built. Two voters are worse at surviving everything else |
| Declare several restored snapshots with a call to the running cluster | By then it has served, and given IDs out again. `mark-restored` acts on the stopped node, by deleting the file that tells a directory from its copy |

Founding became simpler too. Every new replica starts unproven, so a node no longer asks the control group which groups it may
once have held. A new cluster therefore needs all three founders, or a word for two.

We expected the code to shrink. The replication module lost 1,389 lines and gained 1,407: reading old records, and telling an
operator what waits and why, took the room.

## Wrong guesses

- **Calling afresh means forgetting the answers.** Then a replica that had heard from everybody, and only needed a log that a
  live peer held, waited again for a peer that had since died. Old answers stay valid for the whole start; the roll is simply
  called all the time, and the target is worked out again.
- **Taking the highest term at once is harmless.** It made a record of the group, so a founder that heard of the group late no
  longer founded it, and answered as an empty disk. One real loss then looked like two, and 7 of 5,000 seeds stalled. A replica
  with no record now keeps the term in memory.
- **Any peer will do as a source.** A random one was often empty or dead, which cost 3 seconds each time. Only those that have
  lately answered with a state are asked.
- **A leader without followers that can write should step down,** so that its proposals fail. No other could be elected, and
  reads stopped with it. It now stays, and new writes are refused before they are proposed.

Rolling disks back during moves also turned up two faults elsewhere. A sequencer from an earlier term could start a move beside
the new one, and drop a write set that was still owed. And a read could alternate for ever between two replicas that refused it.

## The last sweep

Of 20,000 fresh seeds on the final code, from 100,001 on, none lost a write or gave a wrong answer, and one failed. In seed 107,957 a
shard's first leader lost its disk 50 ms after its election, and a slow founder lost power before it had synced any record of the
shard. To the others those are two empty disks, so the shard waits for `accept-loss`. It is not fixed: the founder would have to
prove that it never had a record, which its disk cannot do.

The same run caught 31 of 32 planted bugs. The one that lets a cut-off replica answer for ever was not caught. Our guess is that a
node that has lost its peers now refuses first, so the simulator needs a fault that cuts a replica off from its own shard alone.
